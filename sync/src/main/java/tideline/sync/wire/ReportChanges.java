package tideline.sync.wire;

import static tideline.sync.wire.WireFields.readUpTo;

import java.util.List;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.clock.Clock;

/**
 * Part or all of one depot's report on its links.
 *
 * @param edition what the report has reached with these
 * @param after the sequence that they follow, which is 0 if they are the whole
 * @param staleMillis how long ago the depot was last known to stand by its report
 * @param inherited the reports of the depot's earlier boots that this one replaces
 */
public record ReportChanges(
        String depot,
        Edition edition,
        long after,
        long staleMillis,
        List<Edition> inherited,
        List<Sighting> sightings) {
    /** Four times the fleet that this was built for. */
    public static final int MOST_SIGHTINGS = 10_000;

    public static final int MOST_REPORTS = 512;
    public static final int MOST_INHERITED = 16;

    private static final long MAX_SEQUENCE = 1L << 60;

    /** @param instance the boot of a depot that made the report, as in its {@link Message.Hello} */
    public record Edition(long instance, long sequence) {
        void writeTo(ByteWriter out) {
            out.fixedLong(instance).varLong(sequence);
        }

        static Edition readFrom(ByteReader in) {
            return new Edition(in.fixedLong(), in.upTo(MAX_SEQUENCE));
        }
    }

    public void writeTo(ByteWriter out) {
        edition.writeTo(out.string(depot));
        out.varLong(after).varLong(Math.clamp(staleMillis, 0, Sighting.MAX_AGE_MILLIS));
        out.list(inherited, Edition::writeTo).list(sightings, Sighting::writeTo);
    }

    public static ReportChanges readFrom(ByteReader in) {
        return new ReportChanges(
                Clock.readWriter(in),
                Edition.readFrom(in),
                in.upTo(MAX_SEQUENCE),
                in.upTo(Sighting.MAX_AGE_MILLIS),
                readUpTo(MOST_INHERITED, Edition::readFrom, in),
                readUpTo(MOST_SIGHTINGS, Sighting::readFrom, in));
    }
}
