package tideline.cli.formats;

import com.fasterxml.jackson.databind.util.RawValue;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Works out a column's type from all of its cells. One type holds for the whole column: were the postcode 10115 a number
 * and 01067 text, a query or a sort would miss one of them.
 */
final class CsvColumn {
    /** These stand for an empty cell among numbers or booleans. Among text they are text: NA is also Namibia. */
    private static final Set<String> NO_VALUE = Set.of("na", "n/a", "#n/a", "null", "nan", "none", "\\n", "-");

    /** What a cell becomes, or null for no field. */
    interface Type {
        @Nullable
        Object valueOf(String cell);
    }

    static final Type TEXT = cell -> cell.isEmpty() ? null : cell;
    static final Type BOOLEAN = cell -> hasValue(cell.strip()) ? Boolean.valueOf(cell.strip()) : null;

    private final String name;
    private boolean hasValues;
    private boolean fitsBoolean = true;
    private boolean fitsPoint = true;
    private boolean fitsComma = true;
    private boolean hasNumbers;
    private boolean hasComma;

    /** The first cell that the two decimal marks read differently, and the first that was no number. */
    private @Nullable String marked;

    private @Nullable String notANumber;

    CsvColumn(String name) {
        this.name = name;
    }

    String name() {
        return name;
    }

    void observe(String rawCell, long line) {
        String cell = rawCell.strip();
        if ((!fitsBoolean && notANumber != null) || !hasValue(cell)) {
            return;
        }
        hasValues = true;
        fitsBoolean &= cell.equalsIgnoreCase("true") || cell.equalsIgnoreCase("false");
        String byPoint = fitsPoint ? DecimalMark.POINT.toJson(cell) : null;
        String byComma = fitsComma ? DecimalMark.COMMA.toJson(cell) : null;
        fitsPoint = byPoint != null;
        fitsComma = byComma != null;
        hasNumbers |= fitsPoint || fitsComma;
        hasComma |= cell.indexOf(',') >= 0;
        if (!fitsPoint && !fitsComma) {
            notANumber = notANumber != null ? notANumber : describe(cell, line);
        } else if (marked == null && (hasComma || cell.indexOf('.') >= 0)) {
            marked = describe(cell, line);
        }
    }

    /** Whether its numbers can be read only with this mark. */
    boolean shows(DecimalMark mark) {
        return mark == DecimalMark.POINT ? fitsPoint && !fitsComma : fitsComma && !fitsPoint && hasComma;
    }

    /** The cell that made it text although it began with numbers, if there is one. */
    @Nullable
    String oddCell() {
        return hasNumbers ? notANumber : null;
    }

    boolean isBoolean() {
        return hasValues && fitsBoolean;
    }

    /** Null if it is no number with the mark that the user gave. */
    @Nullable
    Type asNumber(DecimalMark given) {
        return hasValues && (given == DecimalMark.POINT ? fitsPoint : fitsComma) ? number(given) : null;
    }

    /**
     * Null if it is no number.
     *
     * @param anyHasDecimalComma among the columns. That casts doubt on 1.234, but decides nothing, since "1,2" may be a list
     * @throws IllegalArgumentException if it could be read in two ways
     */
    @Nullable
    Type asNumber(char separator, boolean anyHasDecimalComma) {
        if (!hasValues || notANumber != null) {
            return null;
        }
        if (marked == null || shows(DecimalMark.POINT)) {
            return number(DecimalMark.POINT);
        }
        // Where commas part the cells, "1,5" is as likely to be a list.
        if (separator != ',' && shows(DecimalMark.COMMA)) {
            return number(DecimalMark.COMMA);
        }
        // Semicolons are for countries where 1.234 is over a thousand.
        if (fitsPoint && !hasComma && separator != ';' && !anyHasDecimalComma) {
            return number(DecimalMark.POINT);
        }
        throw new IllegalArgumentException(
                "the column '%s' has %s, which can be read in more than one way. Give --decimal point, --decimal comma, or --text '%1$s'"
                        .formatted(name, marked));
    }

    private static Type number(DecimalMark mark) {
        return cell -> mark.toJson(cell.strip()) instanceof String json ? new RawValue(json) : null;
    }

    private static boolean hasValue(String cell) {
        return !cell.isEmpty() && (cell.length() > 4 || !NO_VALUE.contains(cell.toLowerCase(Locale.ROOT)));
    }

    private static String describe(String cell, long line) {
        return "'%.40s' on line %d".formatted(cell, line);
    }
}
