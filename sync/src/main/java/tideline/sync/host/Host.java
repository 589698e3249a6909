package tideline.sync.host;

import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tideline.sync.model.ReplicaEvent;

/**
 * All that a replica may use of the world, apart from its storage.
 *
 * @param heapBytes the size of the heap, from which links take their shares
 * @param signatures gives those of the present certificate, or null without TLS
 * @param random must differ at every start, even of a cloned machine: clock ids come from it
 * @param events called on the loop
 */
public record Host(
        Loop loop,
        Processors processors,
        Hypervisor hypervisor,
        long heapBytes,
        Network network,
        Revocations revocations,
        Supplier<@Nullable Signatures> signatures,
        RandomGenerator random,
        Consumer<ReplicaEvent> events) {}
