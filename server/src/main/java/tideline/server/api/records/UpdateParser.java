package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tideline.server.http.Problem.badRequest;
import static tideline.server.http.Problem.quote;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import tideline.base.budget.Limit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.update.Operators;
import tideline.record.update.PartName;
import tideline.record.update.SetElement;
import tideline.server.api.json.JsonInput;

/** Reads MongoDB's update operators, as the fields of a patch. For the updates of one request. */
final class UpdateParser {
    private static final List<String> OPERATORS = List.of("$inc", "$addToSet", "$pull", "$set", "$unset");

    /** In the updates so far. An element takes two bytes to send, and hundreds to hold. */
    private int changes;

    private final Consumer<Key> listener;

    /** @param listener is told the record of each update */
    UpdateParser(Consumer<Key> listener) {
        this.listener = listener;
    }

    /** @param body the members of the update */
    List<Field> fields(Key key, List<Field> body, Merge merge) {
        listener.accept(key);
        List<Field> fields = new ArrayList<>();
        Set<String> names = new HashSet<>();
        for (Field operator : body) {
            if (!OPERATORS.contains(operator.name())) {
                throw badRequest("An update takes " + OPERATORS + ", and not " + quote(operator.name())
                        + ". Put plain values in $set.");
            }
            if (jsonOf(operator)[0] != '{') {
                throw badRequest("Give " + operator.name() + " an object, with a member for each field.");
            }
            for (Field field : membersOf(operator)) {
                requireTopLevel(field.name());
                if (!names.add(field.name())) {
                    throw badRequest("Two operators name the field " + quote(field.name())
                            + ". Send them as two lines of a batch.");
                }
                add(operator.name(), field, fields);
            }
        }
        if (names.isEmpty()) {
            throw badRequest("An update must name a field, under one of " + OPERATORS + ".");
        }
        if (merge == Merge.LATEST && PartName.isAmong(fields)) {
            throw badRequest(
                    "$inc, $addToSet and $pull keep all concurrent changes, and so cannot go with merge=latest.");
        }
        return fields;
    }

    /** A patch would store an operator as data, and the client would take it for done. */
    static void refuseOperatorsIn(List<Field> patch) {
        for (Field field : patch) {
            if (field.name().startsWith("$") && OPERATORS.contains(field.name())) {
                throw badRequest("A patch takes plain values, and " + field.name() + " is an update operator."
                        + " Send it with POST /v1/records/{collection}/{id}, or in a batch as \"op\":\"update\".");
            }
        }
    }

    private void add(String operator, Field field, List<Field> out) {
        int before = out.size();
        String name = field.name();
        switch (operator) {
            case "$set" -> out.add(field);
            case "$unset" -> out.add(Field.tombstone(name));
            case "$inc" -> out.add(Operators.increment(shortName(name), wholeNumber(field)));
            case "$addToSet" -> {
                Set<SetElement> added = elements(operator, "$each", field);
                added.forEach(each -> out.add(Operators.add(shortName(name), each)));
                if (added.isEmpty()) {
                    out.add(Operators.addNothing(shortName(name)));
                }
            }
            default -> elements(operator, "$in", field).forEach(each -> out.add(Operators.pull(shortName(name), each)));
        }
        changes += PartName.isAmong(out.subList(before, out.size())) ? out.size() - before : 0;
        Limit.UPDATE_CHANGES.require(changes);
    }

    private static long wholeNumber(Field field) {
        if (SetElement.numberIn(new String(jsonOf(field), UTF_8)) instanceof BigDecimal number
                && number.compareTo(BigDecimal.valueOf(number.longValue())) == 0) {
            return number.longValue();
        }
        throw badRequest("In $inc, give " + quote(field.name()) + " a whole number that fits 64 bits.");
    }

    /** @param listWord the member under which this operator takes several */
    private static Set<SetElement> elements(String operator, String listWord, Field field) {
        if (jsonOf(field)[0] != '{') {
            return Set.of(element(jsonOf(field), field));
        }
        List<Field> members = membersOf(field);
        if (members.size() != 1
                || !members.getFirst().name().equals(listWord)
                || jsonOf(members.getFirst())[0] != '[') {
            throw badRequest("Give %s one element for %s, or several as {\"%s\":[…]}."
                    .formatted(operator, quote(field.name()), listWord));
        }
        Set<SetElement> elements = new LinkedHashSet<>();
        var list = new JsonInput(jsonOf(members.getFirst()));
        list.require('[');
        for (boolean more = !list.take(']'); more; more = list.hasAnother(']')) {
            elements.add(element(list.value(), field));
            Limit.UPDATE_CHANGES.require(elements.size());
        }
        return elements;
    }

    private static SetElement element(byte[] json, Field field) {
        SetElement element = SetElement.of(new String(json, UTF_8));
        if (element.type() == SetElement.Type.OTHER) {
            throw badRequest("The set " + quote(field.name())
                    + " can hold only strings, booleans, and numbers of up to 1,000 digits.");
        }
        return element;
    }

    private static void requireTopLevel(String name) {
        if (name.indexOf('.') >= 0 || name.indexOf(0) >= 0) {
            throw badRequest(
                    "An update changes only top-level fields whose names have no dot or zero character, and not "
                            + quote(name) + ".");
        }
    }

    /** Each part repeats it. */
    private static String shortName(String name) {
        Limit.UPDATED_NAME_BYTES.require(name.getBytes(UTF_8).length);
        return name;
    }

    private static List<Field> membersOf(Field object) {
        return BodyParser.fields(new JsonInput(jsonOf(object)));
    }

    private static byte[] jsonOf(Field field) {
        return Objects.requireNonNull(field.json());
    }
}
