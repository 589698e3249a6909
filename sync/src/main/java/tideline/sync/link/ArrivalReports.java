package tideline.sync.link;

import tideline.sync.host.Environment;
import tideline.sync.wire.Message.Arrived;
import tideline.sync.wire.Peer;

/**
 * One link's {@link Arrived} messages, by which a depot measures its link. Nothing else shows it: a confirmation waits for
 * a whole message and a disk, and a socket takes megabytes at once if a proxy is behind it.
 */
final class ArrivalReports {
    /** A tenth of the period over which the depot measures. */
    private static final long INTERVAL_MILLIS = 50;

    /** So that heartbeats alone are not reported, and the reports never fill a slow link. */
    private static final long FEWEST_BYTES = 256;

    private final Environment env;
    private final Peer peer;
    private long arrivedHere;
    private long reported;
    private long nextReportMillis = Long.MIN_VALUE;
    private Arrived atPeer = new Arrived(0, false);
    private long heardMillis;

    ArrivalReports(Environment env, Peer peer) {
        this.env = env;
        this.peer = peer;
    }

    /** Only while there is a backlog, since a depot measures nothing else. */
    void onBytes(int count, boolean isBusy) {
        arrivedHere += count;
        if (env.nowMillis() >= nextReportMillis && arrivedHere - reported >= FEWEST_BYTES) {
            nextReportMillis = env.nowMillis() + INTERVAL_MILLIS;
            reported = arrivedHere;
            peer.send(new Arrived(reported, isBusy));
        }
    }

    void on(Arrived report) {
        if (report.bytes() >= atPeer.bytes()) {
            atPeer = report;
            heardMillis = env.nowMillis();
        }
    }

    long heardMillis() {
        return heardMillis;
    }

    Arrived atPeer() {
        return atPeer;
    }
}
