package tideline.server.api.records;

import static tideline.server.http.Problem.badRequest;
import static tideline.server.http.Problem.quote;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import tideline.record.Field;
import tideline.record.Op;
import tideline.record.update.PartName;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonInput;
import tideline.server.http.Problem;

/** Reads the body of one write. */
public final class BodyParser {
    static final int MAX_BODY_BYTES = 1 << 20;
    static final String BODY_TOO_LARGE = "A write's body may be 1 MiB at most. Split it over several patches.";

    private BodyParser() {}

    /** Hands the reading an input that stands at the start of an object, and checks that nothing follows its end. */
    static <T> T onlyObject(JsonInput json, Function<JsonInput, T> reading) {
        if (!json.isAt('{')) {
            throw badRequest("Send a JSON object, in braces.");
        }
        T result = reading.apply(json);
        if (!json.atEnd()) {
            throw badRequest("Something follows the JSON object. Send just the one.");
        }
        return result;
    }

    /** The members of the object that comes next. */
    static List<Field> fields(JsonInput json) {
        if (!json.take('{')) {
            throw badRequest("Give 'body' as a JSON object.");
        }
        int start = json.position() - 1;
        List<Field> fields = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (boolean more = !json.take('}'); more; more = json.hasAnother('}')) {
            int memberStart = json.position();
            String name = json.word();
            InputChecks.requireUnicode(name);
            if (!names.add(name)) {
                throw badRequest("The field " + quote(name) + " comes twice. Give it once.");
            }
            json.require(':');
            fields.add(new Field(name, json.value()));
            // Only a salvaged line may have parts, and they may take more than the request that made them.
            start += PartName.parse(name) == null ? 0 : json.position() - memberStart + 1;
            requireWithinLimit(json.position() - start);
        }
        requireWithinLimit(json.position() - start);
        return fields;
    }

    /** For the body of a client's put or patch. A salvaged line may have whatever its original had. */
    public static void requirePlain(Op op, List<Field> fields) {
        for (Field field : fields) {
            if (PartName.isReserved(field.name())) {
                throw badRequest("Rename the field " + quote(field.name())
                        + ". Names with two zero characters in a row are reserved.");
            }
        }
        if (op == Op.PATCH) {
            UpdateParser.refuseOperatorsIn(fields);
        }
    }

    /** In a patch {@code null} removes a field, and in a put it is a value. */
    static List<Field> forOp(Op op, List<Field> fields) {
        return forOp(op, fields, Set.of());
    }

    /** @param nulls the fields whose null is a value even in a patch */
    static List<Field> forOp(Op op, List<Field> fields, Set<String> nulls) {
        Predicate<Field> isKept = field -> field.holdsNull() && nulls.contains(field.name());
        if (!nulls.isEmpty() && fields.stream().filter(isKept).count() != nulls.size()) {
            throw badRequest("Name in 'nulls' only fields that are null in the 'body'.");
        }
        if (op == Op.PATCH) {
            fields.replaceAll(
                    field -> field.holdsNull() && !isKept.test(field) ? Field.tombstone(field.name()) : field);
        }
        return fields;
    }

    private static void requireWithinLimit(int sizeBytes) {
        if (sizeBytes > MAX_BODY_BYTES) {
            throw Problem.tooLarge(BODY_TOO_LARGE);
        }
    }
}
