package tideline.record.update;

import static java.nio.charset.StandardCharsets.UTF_8;

import tideline.record.entry.RecordVersion;

/** A value of a field or of a part, which a large record fetches only when it is asked for. */
public interface FieldValue {
    /** The write that set it. Its names and values are not to be relied on. */
    RecordVersion head();

    byte[] json();

    static FieldValue of(RecordVersion head, byte[] json) {
        return new Held(head, json);
    }

    static FieldValue of(RecordVersion head, String json) {
        return new Held(head, json.getBytes(UTF_8));
    }

    record Held(RecordVersion head, byte[] json) implements FieldValue {}
}
