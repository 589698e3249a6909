package tideline.sync.host;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tideline.sync.model.ReplicaEvent;

/**
 * All that a replica may use of the world, apart from its storage.
 *
 * @param random must differ at every start, even of a cloned machine: clock ids come from it
 * @param events called on the loop
 */
public record Host(
        Loop loop,
        Processors processors,
        Network network,
        Revocations revocations,
        RandomGenerator random,
        Consumer<ReplicaEvent> events) {}
