package tideline.sync.commit;

/** An edit needs another clock, because under this one it makes a sparing write, which some member cannot read. */
final class HiddenValueException extends RuntimeException {
    HiddenValueException() {
        super("the clock has a conflicting value in a field that is to be set", null, false, false);
    }
}
