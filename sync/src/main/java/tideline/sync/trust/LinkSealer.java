package tideline.sync.trust;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.Clock;
import tideline.clock.ClockMap;
import tideline.record.block.BaseMap;
import tideline.record.block.Block;
import tideline.record.block.Seal;
import tideline.sync.host.Environment;
import tideline.sync.link.Session;
import tideline.sync.model.Role;
import tideline.sync.wire.Peer;
import tideline.sync.wire.Sealer;
import tideline.sync.wire.TrustMessage.Base;
import tideline.sync.wire.TrustMessage.Certificate;

/**
 * Seals a stream for a train, which may have to prove its writes to others. A depot seals all that it sends, and a train
 * its own writes. A train also passes on the seals that it was given, even to a depot.
 */
public final class LinkSealer implements Sealer {
    /** The peer remembers many more than this of the base maps that it was last sent. */
    private static final int REMEMBERED_BASES = 16;

    private final Environment env;
    private final Peer peer;
    private final boolean isForTrain;
    private final Set<Long> introduced = new HashSet<>();

    private final SequencedSet<UUID> sentBases = new LinkedHashSet<>();
    private final ClockMap firstBase;
    private @Nullable BaseMap lastBase;

    public LinkSealer(Environment env, Session session) {
        this.env = env;
        peer = session.link();
        // A train's first map is nearer to the start of its backlog than its depot's is.
        firstBase = env.isDepot() ? session.heard().announcement().newest() : session.firstMapSent();
        isForTrain = peer.role() == Role.TRAIN;
    }

    @Override
    public Block open(Block stored) {
        return env.isDepot() ? stored.unsealed() : stored;
    }

    @Override
    public Block seal(Block packed, Supplier<ClockMap> before) {
        Block carried = withBases(packed, env);
        return isForTrain && lacksOwnSeal(carried, env) ? env.keyring().seal(carried, before) : carried;
    }

    @Override
    public void introduceSignersOf(List<Block> blocks) {
        for (Block block : blocks) {
            for (Seal seal : block.seals()) {
                if (!introduced.contains(seal.key())
                        && env.keyring().certificateOf(seal.key()) instanceof byte[] encoded) {
                    introduced.add(seal.key());
                    peer.send(new Certificate(encoded));
                }
                if (seal.needs().baseId() instanceof UUID id && seal.needs().base() instanceof ClockMap map) {
                    introduce(new BaseMap(id, map));
                }
            }
        }
    }

    private void introduce(BaseMap base) {
        if (sentBases.add(base.id())) {
            peer.send(new Base(
                    env.keyring().baseMaps().changes(base, lastBase == null ? BaseMap.of(firstBase) : lastBase)));
            lastBase = base;
        }
        if (sentBases.size() > REMEMBERED_BASES) {
            sentBases.removeFirst();
        }
    }

    /** A block that a train passes on, with the base maps of its seals at hand. Blocks. */
    static Block withBases(Block block, Environment env) {
        if (env.isDepot()
                || block.seals().stream().allMatch(seal -> seal.needs().baseId() == null)) {
            return block;
        }
        return block.withSeals(block.seals().stream()
                .map(seal -> seal.needs().baseId() instanceof UUID id
                        ? seal.withBase(env.keyring().baseMaps().find(id))
                        : seal)
                .toList());
    }

    /** Whether this replica's seal would prove something that the block's own seals may not. */
    static boolean lacksOwnSeal(Block block, Environment env) {
        return env.isDepot()
                ? !block.isSealed()
                : block.seals().stream().allMatch(seal -> seal.original() != null) && hasOwnWrites(block, env);
    }

    static boolean hasOwnWrites(Block block, Environment env) {
        return block.ranges().lastTags().stream()
                .anyMatch(last -> Clock.isBound(last.clock(), env.name())
                        || env.outbox().mayBeWrittenBy(env.name(), last.clock()));
    }
}
