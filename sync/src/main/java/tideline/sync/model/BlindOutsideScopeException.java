package tideline.sync.model;

/**
 * A depot lets a blind {@code keep} write replace every value that its writer's map covered. Outside a train's scope, nobody
 * there has seen those.
 */
public final class BlindOutsideScopeException extends RuntimeException {
    public BlindOutsideScopeException() {
        super("this train cannot write outside its scope with keep until it has been refilled", null, false, false);
    }
}
