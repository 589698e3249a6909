package tideline.record.update;

import tideline.record.Field;
import tideline.record.update.PartName.Kind;

/** Makes the fields by which a {@code keep} patch asks for a change to a counter or a set. */
public final class Operators {
    private Operators() {}

    public static Field increment(String field, long amount) {
        return new PartName(field, Kind.INCREMENT, "").holding(Long.toString(amount));
    }

    public static Field add(String field, SetElement element) {
        return new PartName(field, Kind.ELEMENT, element.json()).holding("true");
    }

    /** Makes the field a set, if it is absent. */
    public static Field addNothing(String field) {
        return PartName.setMarkerOf(field).holding("true");
    }

    public static Field pull(String field, SetElement element) {
        return new PartName(field, Kind.ELEMENT, element.json()).removal();
    }
}
