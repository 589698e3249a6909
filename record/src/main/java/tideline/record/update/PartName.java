package tideline.record.update;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.entry.EntrySlice;

/**
 * The name of a <em>part</em>: a cell that holds some of a field's changes, and that readers never see.
 *
 * <pre>field | 00 00 | kind | id | 01</pre>
 *
 * So parts sort just after their field, and the last byte rules out nearly every other name.
 *
 * @param field has no zero character
 */
public record PartName(String field, Kind kind, String id) {
    /** Keeps a record in existence where a write's only other values are marks. */
    public static final PartName PRESENCE = new PartName("", Kind.PRESENCE, "");

    private static final String SEPARATOR = "\0\0";
    private static final char END = 1;
    private static final List<Kind> KINDS = List.of(Kind.values());

    public enum Kind {
        /** An amount to add. Only an edit has it, and its write has a total instead. */
        INCREMENT('i'),
        /** A {@link RunningTotal}. The id names its source, which is a clock or a client. */
        TOTAL('t'),
        /** The running totals of that source that a later write has cancelled. */
        CANCELLED('c'),
        /** See {@link SourceTotals#branches}. The id is the source, a slash, and a name for the branch. */
        BRANCH('b'),
        /** True if the {@link SetElement} in the id was added, and false if it was pulled. With no id it marks an empty set. */
        ELEMENT('e'),
        /** A {@link EditReceipt}, which belongs to no field. The id names its client. */
        RECEIPT('r'),
        PRESENCE('p');

        private final char code;

        Kind(char code) {
            this.code = code;
        }

        /** A <em>mark</em> outlives its field and its record, and keeps neither in existence. */
        public boolean isMark() {
            return this == CANCELLED || this == BRANCH || this == RECEIPT;
        }
    }

    /** Null for an ordinary field's name. */
    public static @Nullable PartName parse(String name) {
        int end = name.length() - 1;
        if (end < 0 || name.charAt(end) != END) {
            return null;
        }
        int fieldEnd = name.indexOf(0);
        int kindAt = fieldEnd + SEPARATOR.length();
        for (Kind kind : KINDS) {
            if (name.startsWith(SEPARATOR, fieldEnd) && name.charAt(kindAt) == kind.code) {
                return new PartName(name.substring(0, fieldEnd), kind, name.substring(kindAt + 1, end));
            }
        }
        return null;
    }

    public static @Nullable PartName parse(EntrySlice name) {
        return name.bytes()[name.to() - 1] == END ? parse(name.text()) : null;
    }

    /** Whether no client may use it. Any other name that sorts among a field's parts must be held in memory with them. */
    public static boolean isReserved(String name) {
        return name.contains(SEPARATOR);
    }

    public static boolean isAmong(List<Field> fields) {
        for (int i = 0; i < fields.size(); i++) {
            if (parse(fields.get(i).name()) != null) {
                return true;
            }
        }
        return false;
    }

    /** Sorts after all of a field's parts. */
    public static EntrySlice endOfParts(String field) {
        return EntrySlice.of(field + SEPARATOR + "z");
    }

    public boolean isOfCounter() {
        return kind == Kind.TOTAL || kind.isMark();
    }

    public String text() {
        return field + SEPARATOR + kind.code + id + END;
    }

    public Field holding(String json) {
        return Field.of(text(), json);
    }

    public Field removal() {
        return Field.tombstone(text());
    }
}
