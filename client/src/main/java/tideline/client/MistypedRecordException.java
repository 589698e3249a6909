package tideline.client;

/** A record whose body does not fit the class that it was read as. The message names the record and the field. */
public final class MistypedRecordException extends IllegalArgumentException {
    private final transient Stored<Json> record;

    MistypedRecordException(Stored<Json> record, Class<?> type, IllegalArgumentException cause) {
        super(
                "the record %s/%s is not a %s: %s"
                        .formatted(record.collection(), record.id(), type.getSimpleName(), cause.getMessage()),
                cause);
        this.record = record;
    }

    /** The record as the replica has it. */
    public Stored<Json> record() {
        return record;
    }
}
