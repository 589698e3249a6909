package tideline.record.update;

import java.math.BigInteger;
import java.util.List;
import tideline.record.Field;
import tideline.record.update.PartName.Kind;

/** Makes the fields by which a {@code keep} patch asks for a change to a counter or a set. */
public final class Operators {
    /** Begins the id of a source that is a client. A clock's is in hexadecimal. */
    public static final String CLIENT_PREFIX = "@";

    private Operators() {}

    public static Field increment(String field, long amount) {
        return new PartName(field, Kind.INCREMENT, "").holding(Long.toString(amount));
    }

    /**
     * For a client that keeps its own total, and may send it any number of times through any replicas.
     *
     * @param sequence is higher for each later total
     */
    public static Field clientTotal(String field, String client, long sequence, long sum) {
        var total = new RunningTotal(0, sequence, BigInteger.valueOf(sum), 0, 0);
        return new PartName(field, Kind.TOTAL, CLIENT_PREFIX + client).holding(RunningTotal.toJson(List.of(total)));
    }

    public static Field add(String field, SetElement element) {
        return new PartName(field, Kind.ELEMENT, element.json()).holding("true");
    }

    public static Field pull(String field, SetElement element) {
        return new PartName(field, Kind.ELEMENT, element.json()).holding("false");
    }
}
