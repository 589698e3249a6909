package tideline.record.block;

/** Takes a column's values one by one, as slices of a {@link TextWriter}'s text, and then writes the column. */
interface ColumnSink {
    void add(long slice, int row);

    void write();
}
