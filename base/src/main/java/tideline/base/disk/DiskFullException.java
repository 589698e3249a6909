package tideline.base.disk;

/** There was no room. Nothing was changed, and the same call may be made again once there is. */
public final class DiskFullException extends RuntimeException {
    public DiskFullException(String message) {
        super(message);
    }

    public DiskFullException(String message, Throwable cause) {
        super(message, cause);
    }
}
