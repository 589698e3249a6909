package tideline.sync.host;

import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.log.outbox.Root;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.model.ReplicaEvent;

/**
 * The number that says which formats and rules a fleet may use. It rises once every member supports the next level, and
 * never falls. Each replica keeps the highest that it has heard of in its outbox. On the loop.
 */
public final class FeatureLevel {
    /** A fleet in which some member may run release 0.3.0, or some depot's certificate may state no role. */
    public static final int MIXED = 0;

    /** Under TLS, a depot must have a depot's certificate, and a train needs a signature for any write but its own. */
    public static final int SIGNED = 1;

    /** Blocks and snapshots may have {@linkplain tideline.record.Write#isSparing sparing writes} and spans. */
    public static final int SPARING = 2;

    public static final String KEY = "feature-level";

    private FeatureLevel() {}

    public static int reached(Environment env) {
        return reached(env.outbox().root());
    }

    /** From any thread. */
    public static int reached(Root root) {
        return root.get(KEY) instanceof byte[] saved ? (int) new ByteReader(saved).varLong() : MIXED;
    }

    /** False on a new disk, which has yet to hear of any level. */
    public static boolean isKnown(Environment env) {
        return env.outbox().root().get(KEY) != null;
    }

    /** The highest at which this replica can do its job. */
    public static int supported(Environment env) {
        boolean lacksRole = env.isDepot()
                && env.signatures() instanceof Signatures signatures
                && signatures.self().role() == null;
        return lacksRole || env.settings().linkVersion() < ProtocolVersions.NEWEST ? MIXED : SPARING;
    }

    /** Does nothing if that level is known to have been reached. */
    public static void raise(Environment env, int level) {
        if (level > reached(env) || !isKnown(env)) {
            env.outbox().root().stage(KEY, new ByteWriter().varLong(level).toBytes());
            env.report(new ReplicaEvent.FeatureLevelReached(level));
            env.changed();
        }
    }
}
