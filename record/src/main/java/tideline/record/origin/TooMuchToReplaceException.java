package tideline.record.origin;

/** Some edits replace millions of concurrent values, which their writes would have to list. Nothing was changed. */
public final class TooMuchToReplaceException extends RuntimeException {
    TooMuchToReplaceException() {
        super("the edits replace more values than one commit can list");
    }
}
