package tideline.server.api.call;

import java.io.IOException;

/** Carries the failure of a read's pace or output through the view's methods, apart from the store's own failures. */
public final class Interruption extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final IOException reason;

    public Interruption(IOException reason) {
        super(reason);
        this.reason = reason;
    }

    IOException reason() {
        return reason;
    }
}
