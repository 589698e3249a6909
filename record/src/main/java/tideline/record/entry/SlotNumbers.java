package tideline.record.entry;

import tideline.clock.LongTable;

/** A <em>slot</em> is one clock's place in one field of a record. This numbers them. */
final class SlotNumbers {
    /** Tables start no larger than a fleet needs, since most of many entries repeat a clock. */
    static final int USUAL_MOST_CLOCKS = 2_500;

    private final FieldNumbers fields = new FieldNumbers();
    private final LongTable clockNumbers = new LongTable(0);
    private long clocks;

    FieldNumbers fields() {
        return fields;
    }

    /** Add a field's number to this to get the clock's slot there. */
    long firstOf(long clock) {
        long number = clockNumbers.get(clock);
        if (number == 0) {
            number = ++clocks;
            clockNumbers.raise(clock, number);
        }
        return number << Integer.SIZE;
    }
}
