package tideline.sync.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Random;
import java.util.UUID;

/**
 * What a replica must not forget though it could not save its metadata, in a few bits that can only be set. One bit says
 * that the disk has proved to be old. The others name the depots that have announced backlogs.
 *
 * <p>A depot of the saved roster sets one of 24 bits. Depots that share a bit are all waited for. Any other depot sets 12
 * of 24 further bits, by which it is recognised once the roster has it. Two names in 2.7 million set the same twelve.
 */
public record Marks(long bits) {
    private static final int WIDTH = 24;
    private static final long NEWCOMERS = ((1L << WIDTH) - 1) << WIDTH;

    static final int BITS = 2 * WIDTH + 1;
    static final Marks EVERY_LISTED_DEPOT = new Marks((1L << WIDTH) - 1);
    static final Marks OLD_DISK = new Marks(1L << (BITS - 1));
    public static final Marks NONE = new Marks(0);

    static Marks ofBacklog(String holder, boolean isListed) {
        return new Marks(isListed ? listedBit(holder) : newcomersBits(holder));
    }

    Marks and(Marks more) {
        return new Marks(bits | more.bits);
    }

    Marks ofBacklogs() {
        return new Marks(bits & ~OLD_DISK.bits);
    }

    public boolean mayName(String depot) {
        return (bits & listedBit(depot)) != 0 || explainedBy(depot) != 0;
    }

    /** Whether they name a newcomer that is none of these. */
    public boolean nameMoreThan(Iterable<String> depots) {
        long unexplained = bits & NEWCOMERS;
        for (String depot : depots) {
            unexplained &= ~explainedBy(depot);
        }
        return unexplained != 0;
    }

    boolean containsAll(Marks others) {
        return (bits & others.bits) == others.bits;
    }

    /** The bits that this depot may have set as a newcomer. A crash may have kept only some of its twelve. */
    private long explainedBy(String depot) {
        long common = bits & newcomersBits(depot);
        return common == newcomersBits(depot) || common == (bits & NEWCOMERS) ? common : 0;
    }

    /** The hash of a string is specified, as is the sequence of {@link Random}, so both are the same under every Java. */
    private static long listedBit(String depot) {
        return 1L << Math.floorMod(depot.hashCode(), WIDTH);
    }

    private static long newcomersBits(String depot) {
        var random = new Random(UUID.nameUUIDFromBytes(depot.getBytes(UTF_8)).getLeastSignificantBits());
        long bits = 0;
        while (Long.bitCount(bits) < WIDTH / 2) {
            bits |= 1L << (WIDTH + random.nextInt(WIDTH));
        }
        return bits;
    }
}
