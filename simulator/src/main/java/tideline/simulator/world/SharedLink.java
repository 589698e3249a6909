package tideline.simulator.world;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One link that some machines stand behind, such as a depot's or a yard's. Every connection between one of them and a
 * machine outside crosses it, on top of its own {@link NetworkRoute}. Each direction has the whole rate.
 */
public final class SharedLink {
    /**
     * One direction. Its connections share it as TCP's do: equally, except that what a slow one cannot use goes to the
     * others. While they want more than it has they fill the router's queue, which delays even a heartbeat.
     */
    public final class Way {
        private record Flow(Socket socket, int ownBytesPerMilli) {}

        /** The slowest first. */
        private final List<Flow> flows = new ArrayList<>();

        private long fullSinceMillis = Long.MAX_VALUE;
        private long carriedBytes;

        /** A connection has bytes to send. Returns the rate that it gets for now, in bytes a millisecond. */
        double enter(Socket socket, int ownBytesPerMilli, long nowMillis) {
            flows.add(new Flow(socket, ownBytesPerMilli));
            flows.sort(Comparator.comparingInt(Flow::ownBytesPerMilli));
            double left = bytesPerMilli;
            for (int i = 0; i < flows.size(); i++) {
                double share = left / (flows.size() - i);
                if (flows.get(i).ownBytesPerMilli() > share) {
                    fullSinceMillis = Math.min(fullSinceMillis, nowMillis);
                    return Math.min(ownBytesPerMilli, share);
                }
                left -= flows.get(i).ownBytesPerMilli();
            }
            fullSinceMillis = Long.MAX_VALUE;
            return ownBytesPerMilli;
        }

        @SuppressWarnings("ReferenceEquality")
        void leave(Socket socket, int bytes) {
            flows.removeIf(flow -> flow.socket() == socket);
            carriedBytes += bytes;
        }

        /** How long a packet that is sent now waits in the router. */
        public long queueMillis(long nowMillis) {
            return flows.isEmpty() ? 0 : Math.clamp(nowMillis - fullSinceMillis, 0, longestQueueMillis);
        }

        public long carriedBytes() {
            return carriedBytes;
        }
    }

    private final List<Machine> behind;
    private final int longestQueueMillis;
    private final Way outward = new Way();
    private final Way inward = new Way();
    private int bytesPerMilli;

    SharedLink(List<Machine> behind, int bytesPerMilli, int longestQueueMillis) {
        this.behind = List.copyOf(behind);
        this.bytesPerMilli = bytesPerMilli;
        this.longestQueueMillis = longestQueueMillis;
    }

    /** Transfers that are under way feel it at once. */
    public void setRate(int bytesPerMilli) {
        this.bytesPerMilli = bytesPerMilli;
    }

    /** From the machines behind it. */
    public Way outward() {
        return outward;
    }

    public Way inward() {
        return inward;
    }

    /** Null if both machines are on the same side. */
    @Nullable
    Way wayBetween(Machine from, Machine to) {
        return behind.contains(from) == behind.contains(to) ? null : behind.contains(from) ? outward : inward;
    }
}
