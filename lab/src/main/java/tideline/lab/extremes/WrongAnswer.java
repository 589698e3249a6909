package tideline.lab.extremes;

/** A replica said something that it should not have. */
final class WrongAnswer extends RuntimeException {
    private static final long serialVersionUID = 1;

    private WrongAnswer(String message) {
        super(message);
    }

    @SuppressWarnings("AnnotateFormatMethod") // the annotation would be a dependency
    static void unless(boolean right, String format, Object... values) {
        if (!right) {
            throw new WrongAnswer(format.formatted(values));
        }
    }
}
