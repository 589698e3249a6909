package tideline.sync.wire;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.bytes.MalformedException;
import tideline.clock.Clock;

/**
 * The way by which the fleet's writes reach a train among its neighbours, as in a path-vector routing protocol.
 *
 * @param backlog how far the root is behind its depot, in powers of two: 0 if it is level, and {@link #NO_DEPOT} if it
 *     has none. It is coarse so that it is seldom news.
 * @param fetching whether the root is taking a delta from its depot already
 * @param uploading whether the root has a backlog for its depot. That is no part of its rank, which must not get worse
 *     by its going to the depot, or two roots would each give way to the other.
 * @param path the trains' names, from the root to the one that offers this
 */
public record Upstream(int backlog, boolean fetching, boolean uploading, List<String> path) {
    public static final int NO_DEPOT = Long.SIZE;
    public static final int LONGEST_PATH = 64;

    /** By their roots, the best first. */
    public static final Comparator<Upstream> RANK = Comparator.comparingInt(Upstream::backlog)
            .thenComparing(upstream -> !upstream.fetching())
            .thenComparing(Upstream::root);

    public String root() {
        return path.getFirst();
    }

    public boolean reachesDepot() {
        return backlog != NO_DEPOT;
    }

    public boolean outranks(Upstream other) {
        return !root().equals(other.root()) && RANK.compare(this, other) < 0;
    }

    public Upstream notFetching() {
        return new Upstream(backlog, false, uploading, path);
    }

    /** As a child of the last train would offer it. */
    public Upstream through(String child) {
        return new Upstream(
                backlog,
                fetching,
                uploading,
                Stream.concat(path.stream(), Stream.of(child)).toList());
    }

    void writeTo(ByteWriter out) {
        out.varLong(backlog).bool(fetching).bool(uploading).list(path, (name, _) -> out.string(name));
    }

    static Upstream readFrom(ByteReader in) {
        var upstream = new Upstream(
                (int) in.upTo(NO_DEPOT),
                in.bool(),
                in.bool(),
                WireFields.readUpTo(LONGEST_PATH, Clock::readWriter, in));
        MalformedException.unless(!upstream.path.isEmpty(), "bad path");
        return upstream;
    }
}
