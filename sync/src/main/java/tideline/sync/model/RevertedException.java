package tideline.sync.model;

/** The request came before the machine went back to a saved state, so it may have been saved and answered long ago. */
public final class RevertedException extends RuntimeException {
    public RevertedException() {
        super("the machine has gone back to a saved state");
    }
}
