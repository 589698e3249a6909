package tideline.cli.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import tideline.base.budget.Limit;
import tideline.client.Edit;
import tideline.client.Json;
import tideline.client.Update;
import tideline.record.update.SetElement;

/**
 * Cuts a record into writes. Replicas that add to one set while they are apart can make it larger than a write's body. Such a
 * set is put with as many members as fit, and the rest are added.
 */
final class ImportParts {
    private static final int MAX_BODY_BYTES = 1 << 20;

    /** What {@link Limit#SET_BYTES} counts beside each member. */
    private static final int MEMBER_OVERHEAD_BYTES = 16;

    static final class TooLargeException extends RuntimeException {
        TooLargeException(String field) {
            super("the field '" + field + "' is larger than any writes can make it");
        }
    }

    private ImportParts() {}

    /** @throws TooLargeException if no writes could make one of its fields */
    static List<Edit> of(Edit put) {
        if (!(put.body() instanceof Json body) || body.toString().length() < MAX_BODY_BYTES / 4) {
            return List.of(put);
        }
        Map<String, Json> fields = new LinkedHashMap<>(body.members());
        List<Edit> additions = new ArrayList<>();
        for (Map.Entry<String, Json> field : fields.entrySet()) {
            long roomBytes = MAX_BODY_BYTES - bytesOf(Json.of(field.getKey())) - "{:}".length();
            if (bytesOf(field.getValue()) > roomBytes) {
                List<Json> members = membersOfSet(field.getKey(), field.getValue());
                int fitting = countWithin(members, roomBytes - "[".length(), ",".length());
                List<Json> rest = members.subList(fitting, members.size());
                if (countWithin(rest, Limit.SET_BYTES.max(), MEMBER_OVERHEAD_BYTES) < rest.size()) {
                    throw new TooLargeException(field.getKey());
                }
                field.setValue(Json.of(members.subList(0, fitting)));
                additions.add(Edit.update(put.collection(), put.id(), Update.EMPTY.addToSet(field.getKey(), rest)));
            }
        }
        if (additions.isEmpty()) {
            return put.split();
        }
        List<Edit> parts =
                new ArrayList<>(Edit.put(put.collection(), put.id(), fields).split());
        parts.addAll(additions);
        return parts;
    }

    /** Any other array would lose its order or its repeats. */
    private static List<Json> membersOfSet(String name, Json value) {
        if (!value.toString().startsWith("[")) {
            throw new TooLargeException(name);
        }
        Json[] members = value.as(Json[].class);
        SetElement last = null;
        for (Json member : members) {
            SetElement next = SetElement.of(String.valueOf(member));
            if (next.type() == SetElement.Type.OTHER || (last != null && last.compareTo(next) >= 0)) {
                throw new TooLargeException(name);
            }
            last = next;
        }
        return List.of(members);
    }

    private static int countWithin(List<Json> members, long roomBytes, int overheadBytes) {
        long bytes = 0;
        for (int count = 0; count < members.size(); count++) {
            bytes += bytesOf(members.get(count)) + overheadBytes;
            if (bytes > roomBytes) {
                return count;
            }
        }
        return members.size();
    }

    private static long bytesOf(Json value) {
        return value.toString().getBytes(UTF_8).length;
    }
}
