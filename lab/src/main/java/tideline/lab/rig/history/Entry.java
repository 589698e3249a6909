package tideline.lab.rig.history;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.lab.fleet.Fingerprint;
import tideline.lab.rig.scenario.Action;

/**
 * One line of a record. Times are milliseconds since the load began, by the recording host's clock. Where an entry has
 * two, the thing happened at some moment between them.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT)
@JsonFormat(shape = JsonFormat.Shape.ARRAY)
public sealed interface Entry {
    /** The replica that the entry is about, or for the first two kinds the host. */
    String who();

    long at();

    /** A host joined the run, or rejoined it after losing power. */
    record Joined(String who, long at, Run run, String machine) implements Entry {}

    /**
     * The cores that were busy on a host since its last such entry, and how many of them the rig itself took.
     *
     * @param stolenCores those that a hypervisor gave to other machines while this one had work for them
     * @param diskWaitCores those that were idle while a thread waited for the disk
     */
    record Loaded(
            String who, long at, int cores, double busyCores, double rigCores, double stolenCores, double diskWaitCores)
            implements Entry {}

    /** The rig did something to a replica's process or disk. */
    record Did(String who, long at, long until, Action action) implements Entry {}

    /** The link that a replica dials to a peer became, or ceased to be, cut both ways. */
    record Wired(String who, long at, String peer, boolean cut) implements Entry {}

    /** A batch that ended in a probe was acknowledged, with these ticks. */
    record Saved(
            String who, long at, long until, int probe, String clock, long firstTick, long lastTick, boolean onPeer)
            implements Entry {}

    /** A request got the wrong answer, or none. */
    record Failed(String who, long at, long until, Request request, boolean answered, String detail) implements Entry {}

    /** One read of all beacons, and the state that came with it. A beacon's value is the time it was sent. */
    record Glanced(String who, long at, long until, String state, List<Long> beacons) implements Entry {
        public boolean isCurrent() {
            return state.equals("current");
        }
    }

    /** One read of all of a writer's probes. It is {@code last} if the fleet's final writes had arrived by then. */
    record Scanned(String who, long at, long until, String writer, Probes probes, boolean last) implements Entry {}

    /**
     * What a replica has cost since its host joined, and what it occupies now.
     *
     * @param bytesFrom by dialled peer, as the link proxies counted
     */
    record Sampled(
            String who,
            long at,
            long cpuMillis,
            Footprint footprint,
            Served served,
            Outbox outbox,
            Received received,
            Map<String, Long> bytesFrom,
            Map<String, Long> bytesTo)
            implements Entry {

        public long bytesIn() {
            return bytesFrom.values().stream().mapToLong(Long::longValue).sum();
        }

        public long bytesOut() {
            return bytesTo.values().stream().mapToLong(Long::longValue).sum();
        }
    }

    /** So many more changes came through the feed, each with its clock's next tick, but for a last one that lapsed. */
    record Followed(
            String who, long at, int changes, @Nullable String lapse) implements Entry {}

    /** A writer's final write was acknowledged. */
    record Ended(String who, long at) implements Entry {}

    /** A replica showed every survivor's final write, and its export from that moment was hashed. */
    record Settled(String who, long at, Fingerprint fingerprint) implements Entry {}

    /**
     * Where a train stood on its way back from a cut, by its own account.
     *
     * @param depot the one that was sending it writes, if any
     * @param usage totals since the train's process began
     */
    record Traced(
            String who,
            long at,
            String host,
            Stage stage,
            @Nullable String depot,
            Usage usage) implements Entry {}

    /** A full replica's export of a train's scope was hashed too. */
    record SettledInScope(String who, long at, String train, Fingerprint fingerprint) implements Entry {}

    /** A train's scope takes this share of the fleet's writes. */
    record Scoped(String who, long at, double shareOfWrites) implements Entry {}

    /** What all hosts of one run have in common. */
    record Run(String name, String scenarioText, long seed, long startEpochMillis, int hosts) {}

    /** What a train that is not yet current is mainly doing. */
    enum Stage {
        DIALLING,
        QUEUED_AT_ITS_DEPOT,
        TAKING_ITS_BACKLOG,
        WAITING_FOR_ITS_DEPOT,
        TAKING_THE_LAST_WRITES,
        CURRENT
    }

    /** @param coreWaitMillis how long its threads were ready to run but had no core, added up */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Usage(long cpuMillis, long coreWaitMillis, long bytesIn) {}

    enum Request {
        READ,
        WRITE
    }

    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Footprint(long memoryMegabytes, int threads, int sockets) {}

    /** The writes acknowledged so far, how many of them it says that no peer has, and the slowest answers since the last sample. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Served(long writes, long unsentWrites, long slowestWriteMillis, long slowestReadMillis) {}

    /** The writes that it keeps until two depots have them, and those that wait for earlier ones, by its own account. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Outbox(long unsettledWrites, long parkedWrites) {}

    /** The replica's own counters. They go into figures, and never into the check. */
    @JsonFormat(shape = JsonFormat.Shape.ARRAY)
    record Received(long writes, long duplicates, long snapshots, long compacted) {
        public static final Received NOTHING = new Received(0, 0, 0, 0);

        public Received plus(Received other) {
            return new Received(
                    writes + other.writes,
                    duplicates + other.duplicates,
                    snapshots + other.snapshots,
                    compacted + other.compacted);
        }

        public Received minus(Received other) {
            return new Received(
                    writes - other.writes,
                    duplicates - other.duplicates,
                    snapshots - other.snapshots,
                    compacted - other.compacted);
        }
    }
}
