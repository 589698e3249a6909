package tideline.sync.model;

/** Salvaged edits copy or replace writes that are still parked, and whose new tags they would have to name. */
public final class ParkedOriginalsException extends RuntimeException {
    public ParkedOriginalsException() {
        super("these edits name parked writes that have yet to be reissued", null, false, false);
    }
}
