package tideline.lab.extremes;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.BitSet;
import tideline.lab.extremes.Load.Ending;
import tideline.lab.extremes.Load.Rewrite;
import tideline.lab.measure.WrongResult;

/**
 * The instants at which one answer could have been read, each named by how many of a load's edits the replica had by
 * then. Every record that the answer shows or leaves out rules some of them out, and a right answer leaves one.
 */
final class ReadWindow {
    /** The field by which a record says which round edited it last. It sorts before the others. */
    static final String ROUND = "_round";

    private final Load load;
    private long earliest;
    private long latest = Long.MAX_VALUE;
    private int firstAbsent = Integer.MAX_VALUE;
    private int lastAbsent = -1;

    /** @param earliest how many edits the replica is known to have had before it was asked */
    ReadWindow(Load load, long earliest) {
        this.load = load;
        this.earliest = earliest;
    }

    /** Checks the body at which the parser stands, and leaves it at the body's end. */
    void present(int record, JsonParser body) throws IOException {
        int round = readRound(body);
        readFields(load, record, load.oldestRoundShown(round), round, body);
        earliest = Math.max(earliest, load.editNumber(record, round) + 1);
        latest = Math.min(latest, load.editNumber(record, round + 1));
    }

    /** Notes that a record exists, in whatever round. */
    void present(int record) {
        earliest = Math.max(earliest, record + 1L);
        latest = load.ending() == Ending.DELETE ? Math.min(latest, load.editNumber(record, load.rounds())) : latest;
    }

    /** @param until exclusive */
    void absent(int from, int until) {
        if (from < until) {
            firstAbsent = Math.min(firstAbsent, from);
            lastAbsent = Math.max(lastAbsent, until - 1);
        }
    }

    /** @param sent how many edits had been sent when the answer ended */
    long requireEarliest(long sent) {
        long last = Math.min(latest, sent);
        long first = earliest;
        if (lastAbsent >= 0 && first > firstAbsent) {
            // They cannot all be still to come, so they must all have been deleted.
            boolean deletes = load.ending() == Ending.DELETE;
            first = deletes ? Math.max(first, load.editNumber(lastAbsent, load.rounds()) + 1) : Long.MAX_VALUE;
        }
        WrongResult.unless(
                first <= last,
                "no instant fits %s: after at least %d edits, at most %d, and without records %d to %d",
                load.name(),
                earliest,
                last,
                firstAbsent,
                lastAbsent);
        return first;
    }

    static int readRound(JsonParser body) throws IOException {
        WrongResult.unless(ROUND.equals(body.nextFieldName()), "a body does not start with its round");
        return body.nextIntValue(-1);
    }

    /** Requires just the fields that these rounds set, each once, and all with the right values. */
    static void readFields(Load load, int record, int firstRound, int lastRound, JsonParser body) throws IOException {
        boolean grows = load.rewrite() == Rewrite.PATCH_NEW_FIELDS;
        int lowest = grows ? firstRound * load.fields() : 0;
        int wanted = load.isEnding(lastRound) ? 0 : (lastRound - firstRound + 1) * load.fields();
        BitSet seen = new BitSet();
        while (body.nextFieldName() instanceof String name) {
            int number = Integer.parseInt(name, 1, name.length(), 10);
            long edit = load.editNumber(record, grows ? number / load.fields() : lastRound);
            boolean right = number >= lowest
                    && number - lowest < wanted
                    && !seen.get(number - lowest)
                    && body.nextToken() == JsonToken.VALUE_STRING
                    && Values.matches(
                            load,
                            edit,
                            number % load.fields(),
                            body.getTextCharacters(),
                            body.getTextOffset(),
                            body.getTextLength());
            WrongResult.unless(right, "%s of record %d of %s is wrong", name, record, load.name());
            seen.set(number - lowest);
        }
        WrongResult.unless(
                seen.cardinality() == wanted,
                "record %d of %s has %d of its %d fields",
                record,
                load.name(),
                seen.cardinality(),
                wanted);
    }
}
