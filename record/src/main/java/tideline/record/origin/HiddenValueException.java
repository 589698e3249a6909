package tideline.record.origin;

/** An edit needs another clock, because under this one it would replace a conflicting value that it must spare. */
public final class HiddenValueException extends RuntimeException {
    HiddenValueException() {
        super("the clock has a conflicting value in a field that is to be set", null, false, false);
    }
}
