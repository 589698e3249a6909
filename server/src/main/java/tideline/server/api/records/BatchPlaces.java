package tideline.server.api.records;

import java.util.BitSet;
import tideline.server.http.Problem;

/** Where each edit of a batch stood in its body, so that a later refusal can name it as the parser's would. */
final class BatchPlaces {
    private static final String UNSAVED = "Nothing was saved, because ";

    /** The lines that are not blank. None if the batch is an array. */
    private final BitSet lines = new BitSet();

    void noteLine(int number) {
        lines.set(number);
    }

    /** @param place among the edits, from 0 */
    Problem blame(int place, Problem cause) {
        return lines.isEmpty()
                ? blame("element", place + 1, cause)
                : blame("line", lines.stream().skip(place).findFirst().orElseThrow(), cause);
    }

    static Problem blame(String unit, int number, Problem cause) {
        String reason = cause.detail().replaceFirst("^" + UNSAVED, "It was refused because ");
        return new Problem(cause.status(), UNSAVED + "of %s %d. %s".formatted(unit, number, reason));
    }
}
