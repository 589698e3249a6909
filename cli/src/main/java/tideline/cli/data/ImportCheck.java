package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Rules;
import tideline.client.Tideline;
import tideline.client.TidelineException.Refused;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.range.RangeSet;
import tideline.server.api.rules.RecordSchema;

/**
 * Judges a record as the replica would, before it is sent. It asks once for the replica's scope, the token's rights and each
 * collection's rules. The replica still has the last word, since those may change meanwhile.
 */
final class ImportCheck {
    /** A record cannot be imported, and the import stops. */
    static final class UnfitRecordException extends RuntimeException {
        UnfitRecordException(String place, String reason) {
            super(place + ": " + reason);
        }
    }

    private record Reach(RangeSet writable, RangeSet held) {}

    /** @param unchangeable null unless the collection is append-only */
    private record Demands(
            @Nullable RecordSchema schema, @Nullable ExistingIds unchangeable) {}

    private final Tideline replica;
    private final Map<String, Demands> byCollection = new HashMap<>();
    private @Nullable Reach reach;

    ImportCheck(Tideline replica) {
        // A restoring replica takes puts, and checks them by the rules that it has.
        this.replica = replica.allowingPartial();
    }

    /** A train saves a put outside its scope, but as one that replaces nothing. */
    void requireReplaceable(String place, Edit put) {
        if (reach == null) {
            reach = askReach();
        }
        var key = new Key(put.collection(), put.id());
        if (!reach.writable().contains(key)) {
            throw new UnfitRecordException(place, "this token may not write " + nameOf(put));
        }
        if (!reach.held().contains(key)) {
            throw new UnfitRecordException(
                    place,
                    nameOf(put) + " is outside this train's scope, so it cannot be replaced here. Import at a depot");
        }
    }

    /**
     * Why the replica would refuse the record, or null.
     *
     * @param parts the writes that it is sent as
     */
    @Nullable
    String faultIn(Edit put, List<Edit> parts) {
        if (!(put.body() instanceof Json body) || !Key.isCollection(put.collection())) {
            return null;
        }
        Demands demands = byCollection.computeIfAbsent(put.collection(), this::askRules);
        if (demands.unchangeable() != null && parts.size() > 1) {
            return nameOf(put) + " is too large for one write, and its collection is append-only";
        }
        if (demands.unchangeable() instanceof ExistingIds ids && ids.contains(new Key(put.collection(), put.id()))) {
            return nameOf(put) + " exists, and its collection is append-only";
        }
        if (!(demands.schema() instanceof RecordSchema schema)) {
            return null;
        }
        List<Field> fields = body.members().entrySet().stream()
                .map(member -> Field.of(member.getKey(), member.getValue().toString()))
                .toList();
        if (parts.size() > 1 && body.toString().getBytes(UTF_8).length > Limit.RULED_RECORD_BYTES.max()) {
            return nameOf(put) + " is too large for its collection's schema to check";
        }
        return schema.faultIn(fields) instanceof String fault
                ? nameOf(put) + " does not match its collection's schema: " + fault
                : null;
    }

    private Reach askReach() {
        try {
            return new Reach(RangeSet.parse(replica.me().write()), RangeSet.parse(replica.heldRanges()));
        } catch (Refused refused) {
            requireOfOlderRelease(refused);
            return new Reach(RangeSet.ALL, RangeSet.ALL);
        }
    }

    private Demands askRules(String collection) {
        try {
            Rules rules = replica.records(collection, Json.class).rules();
            return new Demands(
                    rules.schema() instanceof Json schema
                            ? new RecordSchema(schema.toString().getBytes(UTF_8))
                            : null,
                    rules.appendOnly() ? new ExistingIds(replica.withinScope().records(collection, Json.class)) : null);
        } catch (Refused refused) {
            requireOfOlderRelease(refused);
            return new Demands(null, null);
        }
    }

    /** Release 0.4.0 has no such calls, and no users, scopes or rules. */
    private static void requireOfOlderRelease(Refused refused) {
        if (refused.status() != 404) {
            throw refused;
        }
    }

    private static String nameOf(Edit put) {
        return "'" + put.collection() + "/" + put.id() + "'";
    }
}
