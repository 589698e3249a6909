package tideline.record.update;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.record.Field;
import tideline.record.entry.EntrySlice;

/**
 * The name of a <em>part</em>: a value that holds some of a field's changes, and that readers never see.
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

    /** The ids of a counter's parts begin with their <em>source</em>, which is the clock that made the increments. */
    public enum Kind {
        /** An amount to add. Only an edit has it, and its write has a total instead. */
        INCREMENT('i'),
        /** A {@link RunningTotal}. */
        TOTAL('t'),
        /** The running totals that a write which set or removed the field had seen. */
        CANCELLED('c'),
        /** A total that a blind write may have seen. It is empty if the replica that admitted the write knew better. */
        DOUBT('d'),
        /** The totals that one branch of a fork made by itself. */
        BRANCH('b'),
        /** Likewise, except that the other branch may have the first few too. */
        LIKELY_BRANCH('l'),
        /** Says that the {@link SetElement} in the id was added. With no id, it says only that the field is a set. */
        ELEMENT('e'),
        /** Names the plain arrays from which that element was pulled. */
        PULLED('u'),
        PRESENCE('p');

        private final char code;

        Kind(char code) {
            this.code = code;
        }

        /** A <em>mark</em> changes what other values come to, and keeps neither its field nor its record in existence. */
        public boolean isMark() {
            return isLasting() || this == DOUBT || this == PULLED;
        }

        /** Such a mark must outlive its field and its record, since a source that has not seen it may go on at any time. */
        public boolean isLasting() {
            return this == CANCELLED || this == BRANCH || this == LIKELY_BRANCH;
        }

        public boolean isOfSet() {
            return this == ELEMENT || this == PULLED;
        }

        public boolean isOfCounter() {
            return this == TOTAL || this == DOUBT || isLasting();
        }
    }

    static PartName setMarkerOf(String field) {
        return new PartName(field, Kind.ELEMENT, "");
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

    public static boolean isMark(String name) {
        return parse(name) instanceof PartName part && part.kind.isMark();
    }

    public static boolean isAmong(List<Field> fields) {
        for (int i = 0; i < fields.size(); i++) {
            if (parse(fields.get(i).name()) != null) {
                return true;
            }
        }
        return false;
    }

    /** The field that a name belongs to, whether it is a part's or the field's own. */
    public static String fieldOf(String name) {
        return parse(name) instanceof PartName part ? part.field : name;
    }

    /** Sorts after all of a field's parts. */
    public static EntrySlice endOfParts(String field) {
        return EntrySlice.of(field + SEPARATOR + "z");
    }

    /** Of a counter's part. */
    public String source() {
        int slash = id.indexOf('/');
        return slash < 0 ? id : id.substring(0, slash);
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
