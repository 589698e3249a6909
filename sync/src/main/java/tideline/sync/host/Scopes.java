package tideline.sync.host;

import java.util.List;
import java.util.stream.Stream;
import tideline.log.outbox.Outbox;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.record.range.RecordRange;

/** Converts between the ranges that users give and those that a store keeps, which include the system's own collections. */
public final class Scopes {
    private static final String INDEX_DEFINITIONS = "tideline-indexes";
    private static final List<String> SYSTEM_COLLECTIONS = List.of(Key.USERS, INDEX_DEFINITIONS);

    private Scopes() {}

    /**
     * Whether the replica's maps are a cover, and no evidence that it holds a write. That stays so until a widening to all
     * records is quite finished. From any thread.
     */
    public static boolean isScoped(Environment env) {
        return !held(env.outbox()).isAll();
    }

    /** The stored ranges for which the replica answers. From any thread. */
    public static RangeSet held(Outbox outbox) {
        return SavedScope.in(outbox) instanceof SavedScope saved ? saved.held() : RangeSet.ALL;
    }

    /** What the replica's own certificate allows at present. */
    public static RangeSet grant(Host host) {
        return host.signatures().get() instanceof Signatures signatures
                ? signatures.self().grant()
                : RangeSet.ALL;
    }

    /** A grant's holder stores no users, and only the index definitions of the collections in its grant. */
    public static RangeSet stored(RangeSet wanted, RangeSet grant) {
        Stream<RecordRange> system = grant.isAll()
                ? SYSTEM_COLLECTIONS.stream().map(RecordRange::ofCollection)
                : grant.ranges().stream()
                        .map(range -> RecordRange.ofPrefix(INDEX_DEFINITIONS, range.collection() + "/"));
        return wanted.intersect(grant).union(RangeSet.of(system.toList()));
    }

    public static RangeSet withoutSystemCollections(RangeSet stored) {
        return stored.isAll()
                ? stored
                : RangeSet.of(stored.ranges().stream()
                        .filter(range -> !SYSTEM_COLLECTIONS.contains(range.collection()))
                        .toList());
    }
}
