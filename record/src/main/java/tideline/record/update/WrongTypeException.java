package tideline.record.update;

import tideline.record.Key;

/** An update would count in a field that is no number, or change the members of one that is no array. */
public final class WrongTypeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient Key key;
    private final String field;

    /** @param wanted what the field would have to be, such as "a number", which becomes the message */
    WrongTypeException(Key key, String field, String wanted) {
        super(wanted, null, false, false);
        this.key = key;
        this.field = field;
    }

    public Key key() {
        return key;
    }

    public String field() {
        return field;
    }
}
