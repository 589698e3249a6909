package tideline.query;

import com.fasterxml.jackson.core.JsonToken;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.Limit;
import tideline.query.Selector.AllOf;
import tideline.query.Selector.And;
import tideline.query.Selector.AnyElement;
import tideline.query.Selector.AnyValue;
import tideline.query.Selector.Beyond;
import tideline.query.Selector.Exists;
import tideline.query.Selector.Matches;
import tideline.query.Selector.Not;
import tideline.query.Selector.OneOf;
import tideline.query.Selector.Or;
import tideline.query.Selector.Size;

/** Reads one selector, of those that CouchDB's Mango and MongoDB share, and holds it to its limits. */
final class SelectorParser {
    private static final Set<String> COMBINERS = Set.of("$and", "$or", "$nor");

    /** What a selector's field names refer to. */
    enum Scope {
        SHOWN_VALUES,
        ANY_CONFLICT,
        ARRAY_ELEMENT
    }

    private int conditions;
    private int regexSize;

    Selector parse(InputNode selector, Scope scope) {
        if (selector.members().isEmpty()) {
            countCondition(selector);
        }
        return new And(
                selector.members().stream().map(member -> member(member, scope)).toList());
    }

    /** Of all the patterns that have been read. */
    int regexSize() {
        return regexSize;
    }

    private Selector member(InputNode member, Scope scope) {
        return switch (member.name()) {
            case "$and" -> new And(selectors(member, scope));
            case "$or" -> new Or(selectors(member, scope));
            case "$nor" -> new Not(new Or(selectors(member, scope)));
            case "$not" -> throw member.wrong("put $not under a field, or negate a whole selector with $nor.");
            default -> field(member, scope);
        };
    }

    private List<Selector> selectors(InputNode list, Scope scope) {
        list.require(!list.elements().isEmpty(), "give at least one selector.");
        return list.elements().stream().map(selector -> parse(selector, scope)).toList();
    }

    private Selector field(InputNode member, Scope scope) {
        member.require(!isOperator(member), "name a field here, or use $and, $or or $nor.");
        FieldPath path = FieldPath.parse(member.name(), member);
        if (scope == Scope.ARRAY_ELEMENT && path.isId()) {
            path = new FieldPath(List.of(member.name()));
        }
        Selector test = hasOperators(member) ? operators(path, member) : equalTo(path, member);
        return scope == Scope.ANY_CONFLICT && !path.isId() ? new AnyValue(path, test) : test;
    }

    private Selector equalTo(FieldPath path, InputNode value) {
        countCondition(value);
        return new OneOf(path, keys(List.of(value)));
    }

    private Selector operators(FieldPath path, InputNode all) {
        InputNode options = memberOf(all, "$options");
        all.require(options == null || memberOf(all, "$regex") != null, "give a $regex with the $options.");
        return new And(all.members().stream()
                .filter(operand -> !operand.name().equals("$options"))
                .map(operand -> operator(path, operand, options))
                .toList());
    }

    private Selector operator(FieldPath path, InputNode operand, @Nullable InputNode options) {
        countCondition(operand);
        return switch (operand.name()) {
            case "$eq" -> new OneOf(path, keys(List.of(operand)));
            case "$ne" -> new Not(new OneOf(path, keys(List.of(operand))));
            case "$in" -> new OneOf(path, keys(operand.elements()));
            case "$nin" -> new Not(new OneOf(path, keys(operand.elements())));
            case "$gt" -> new Beyond(path, strictBound(operand), true, false);
            case "$gte" -> new Beyond(path, operand.value().key(), true, true);
            case "$lt" -> new Beyond(path, strictBound(operand), false, false);
            case "$lte" -> new Beyond(path, operand.value().key(), false, true);
            case "$exists" -> operand.truth() ? new Exists(path) : new Not(new Exists(path));
            case "$regex" -> new Matches(path, regex(operand, options));
            case "$size" -> new Size(path, size(operand));
            case "$all" -> all(path, operand.elements());
            case "$elemMatch" -> new AnyElement(path, conditions, elementConditions(operand));
            case "$not" -> {
                operand.require(hasOperators(operand), "give operators, as in {\"$not\":{\"$gt\":3}}, or use $ne.");
                yield new Not(operators(path, operand));
            }
            default ->
                throw operand.wrong("use one of $eq, $ne, $gt, $gte, $lt, $lte, $in, $nin, $exists, $regex, $size,"
                        + " $all, $elemMatch and $not.");
        };
    }

    /** In CouchDB {@code {"$gt":null}} is the usual way to ask for any value. Here it would silently match nothing. */
    private static byte[] strictBound(InputNode operand) {
        operand.require(
                operand.token() != JsonToken.VALUE_NULL,
                "nothing is greater or less than null. Write {\"$ne\":null} for a field that has a value,"
                        + " or {\"$exists\":true} to take null too.");
        return operand.value().key();
    }

    private Regex regex(InputNode source, @Nullable InputNode options) {
        Regex regex = Regex.parse(source, options);
        regexSize += regex.size();
        source.requireWithin(Limit.REGEX_SIZE, regexSize);
        return regex;
    }

    private static int size(InputNode operand) {
        operand.require(
                operand.token() == JsonToken.VALUE_NUMBER_INT && operand.text().matches("[0-9]{1,9}"),
                "give a whole number from 0 to 999999999.");
        return Integer.parseInt(operand.text());
    }

    /** As in MongoDB, an empty list matches nothing. */
    private Selector all(FieldPath path, List<InputNode> wanted) {
        if (wanted.stream().noneMatch(SelectorParser::hasOperators)) {
            return wanted.isEmpty() ? new OneOf(path, keys(wanted)) : new AllOf(path, keys(wanted));
        }
        for (InputNode each : wanted) {
            each.require(
                    each.isObject() && each.members().size() == 1 && memberOf(each, "$elemMatch") != null,
                    "list only values in an $all, or only {\"$elemMatch\":...}.");
        }
        return new And(wanted.stream().map(each -> operators(path, each)).toList());
    }

    /** Operators test the element itself. Anything else is a selector on its fields, which a scalar does not have. */
    private Selector elementConditions(InputNode operand) {
        if (operand.members().stream().anyMatch(member -> isOperator(member) && !COMBINERS.contains(member.name()))) {
            return operators(ElementDocument.ITSELF, operand);
        }
        return new And(List.of(new Selector.HasParts(ElementDocument.ITSELF), parse(operand, Scope.ARRAY_ELEMENT)));
    }

    private void countCondition(InputNode where) {
        where.requireWithin(Limit.QUERY_CONDITIONS, ++conditions);
    }

    private static NavigableSet<byte[]> keys(List<InputNode> values) {
        NavigableSet<byte[]> keys = new TreeSet<>(Collation::compare);
        values.forEach(value -> keys.add(value.value().key()));
        return keys;
    }

    private static @Nullable InputNode memberOf(InputNode object, String name) {
        return object.members().stream()
                .filter(member -> member.name().equals(name))
                .findFirst()
                .orElse(null);
    }

    /** An object without operators is a value to be equal to, as anything else is. */
    private static boolean hasOperators(InputNode condition) {
        return condition.isObject() && condition.members().stream().anyMatch(SelectorParser::isOperator);
    }

    private static boolean isOperator(InputNode member) {
        return member.name().startsWith("$");
    }
}
