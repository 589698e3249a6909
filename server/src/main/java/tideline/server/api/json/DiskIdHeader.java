package tideline.server.api.json;

/**
 * A disk that may lack idempotency keys names itself when it refuses one. A client names it in return to say that no other
 * disk can have got the key.
 */
public final class DiskIdHeader {
    public static final String NAME = "Tideline-Disk-Id";

    private DiskIdHeader() {}
}
