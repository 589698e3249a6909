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
    /**
     * This release always follows the rules of this level, whatever it has saved. Under TLS, a depot must have a depot's
     * certificate, and a train needs a signature for any write but its own. Blocks and snapshots may have
     * {@linkplain tideline.record.Write#isSparing sparing writes} and spans. It is the highest level of release 0.4.0.
     */
    public static final int BASELINE = 2;

    /** Writes may name their users, and depots may write to {@link tideline.record.Key#USERS}. */
    public static final int USERS = 3;

    /** Writes may have the parts of counters and sets. */
    public static final int COUNTERS = 4;

    /** Clients may upload files, since every member keeps them and answers for them. */
    public static final int FILES = 5;

    /** Depots may set collections' rules, which every member enforces, and writes may come with entries of history. */
    public static final int RULES = 6;

    /** The highest that this release supports. */
    public static final int HIGHEST = RULES;

    public static final String KEY = "feature-level";

    private FeatureLevel() {}

    public static int reached(Environment env) {
        return reached(env.outbox().root());
    }

    /** It is 0 if none is known. From any thread. */
    public static int reached(Root root) {
        return root.get(KEY) instanceof byte[] saved ? (int) new ByteReader(saved).varLong() : 0;
    }

    /** False on a new disk, which has yet to hear of any level. */
    public static boolean isKnown(Environment env) {
        return env.outbox().root().get(KEY) != null;
    }

    /** What this replica's entry in the roster says. */
    public static int supported(Environment env) {
        return env.settings().linkVersion() < ProtocolVersions.APPLICATIONS ? BASELINE : HIGHEST;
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
