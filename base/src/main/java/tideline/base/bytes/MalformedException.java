package tideline.base.bytes;

/** Bytes from a disk or a peer that no correct replica would have written. Reading them again will not help. */
public final class MalformedException extends RuntimeException {
    public MalformedException(String problem) {
        super(problem);
    }

    public MalformedException(String problem, Throwable cause) {
        super(problem, cause);
    }

    public static void unless(boolean sound, String problem) {
        if (!sound) {
            throw new MalformedException(problem);
        }
    }
}
