package tideline.sync.commit;

/** One of a commit's requests could not be made into writes. */
final class RequestFault extends Exception {
    final RuntimeException reason;

    RequestFault(RuntimeException reason) {
        super(reason);
        this.reason = reason;
    }
}
