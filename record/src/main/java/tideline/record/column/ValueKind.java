package tideline.record.column;

import tideline.base.bytes.MalformedException;

/** What a column's values must be for a reader to accept them. An empty value is always allowed. */
public enum ValueKind {
    BYTES,
    UTF8,
    JSON;

    boolean allows(byte[] text, int offset, int length) {
        return switch (this) {
            case BYTES -> true;
            case UTF8 -> ValueSyntax.isUtf8(text, offset, length);
            case JSON -> length == 0 || ValueSyntax.isJson(text, offset, length);
        };
    }

    void require(byte[] text, int offset, int length) {
        MalformedException.unless(allows(text, offset, length), "illegal id or value");
    }
}
