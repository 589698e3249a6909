package tideline.mirror;

import java.util.List;
import java.util.stream.Stream;

/**
 * One run of a mirror.
 *
 * @param scope sorted, so that the order of the flags does not matter
 * @param startedAt by the database's clock
 */
record MirrorIdentity(List<String> scope, String startedAt) {
    static final String EVERYTHING = "*";

    /** The collections that its ranges lie in, or {@link #EVERYTHING} among them. */
    Stream<String> collections() {
        return scope.stream().map(range -> range.split("/", 2)[0]).distinct();
    }

    boolean covers(String collection) {
        return collections().anyMatch(own -> own.equals(EVERYTHING) || own.equals(collection));
    }
}
