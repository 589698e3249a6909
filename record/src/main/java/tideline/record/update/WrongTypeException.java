package tideline.record.update;

/** An update would count in a field that is no number, or change the members of one that is no array. */
public final class WrongTypeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String field;

    /** @param wanted what the field would have to be, such as "a number", which becomes the message */
    WrongTypeException(String field, String wanted) {
        super(wanted, null, false, false);
        this.field = field;
    }

    public String field() {
        return field;
    }
}
