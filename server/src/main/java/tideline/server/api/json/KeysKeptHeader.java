package tideline.server.api.json;

/** A refusal of a write with an idempotency key says for how long the replica has remembered such keys. */
public final class KeysKeptHeader {
    public static final String NAME = "Tideline-Keys-Kept-Millis";

    private KeysKeptHeader() {}
}
