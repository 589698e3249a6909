package tideline.lab.measure;

/** A replica held or said something wrong, so the run's figures mean nothing. */
@SuppressWarnings("AnnotateFormatMethod")
public final class WrongResult extends RuntimeException {
    WrongResult(String message) {
        super(message);
    }

    public static void unless(boolean holds, String format, Object... values) {
        if (!holds) {
            throw new WrongResult(format.formatted(values));
        }
    }
}
