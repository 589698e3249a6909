package tideline.query;

import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import tideline.query.Selector.And;
import tideline.query.Selector.AnyValue;
import tideline.query.Selector.Beyond;
import tideline.query.Selector.Exists;
import tideline.query.Selector.Not;
import tideline.query.Selector.OneOf;
import tideline.query.Selector.Or;

/**
 * Reads the selectors that CouchDB's Mango and MongoDB share.
 *
 * @param anyConflict whether a field's conflicting values count too
 */
record SelectorParser(boolean anyConflict) {
    Selector parse(InputNode selector) {
        return new And(selector.members().stream().map(this::member).toList());
    }

    private Selector member(InputNode member) {
        return switch (member.name()) {
            case "$and" -> new And(selectors(member));
            case "$or" -> new Or(selectors(member));
            default -> {
                member.require(!isOperator(member), "name a field here, or use $and or $or.");
                FieldPath path = FieldPath.parse(member.name(), member);
                Selector conditions = field(path, member);
                yield anyConflict && !path.isId() ? new AnyValue(path, conditions) : conditions;
            }
        };
    }

    private List<Selector> selectors(InputNode list) {
        list.require(!list.elements().isEmpty(), "give at least one selector.");
        return list.elements().stream().map(this::parse).toList();
    }

    /** An object without operators is a value to be equal to, as anything else is. */
    private static Selector field(FieldPath path, InputNode condition) {
        if (!condition.isObject() || condition.members().stream().noneMatch(SelectorParser::isOperator)) {
            return oneOf(path, List.of(condition));
        }
        return new And(condition.members().stream()
                .map(operator -> operator(path, operator))
                .toList());
    }

    private static Selector operator(FieldPath path, InputNode operand) {
        return switch (operand.name()) {
            case "$eq" -> oneOf(path, List.of(operand));
            case "$ne" -> new Not(oneOf(path, List.of(operand)));
            case "$in" -> oneOf(path, operand.elements());
            case "$nin" -> new Not(oneOf(path, operand.elements()));
            case "$gt" -> new Beyond(path, operand.value().key(), true, false);
            case "$gte" -> new Beyond(path, operand.value().key(), true, true);
            case "$lt" -> new Beyond(path, operand.value().key(), false, false);
            case "$lte" -> new Beyond(path, operand.value().key(), false, true);
            case "$exists" -> operand.truth() ? new Exists(path) : new Not(new Exists(path));
            default -> throw operand.wrong("use one of $eq, $ne, $gt, $gte, $lt, $lte, $in, $nin and $exists.");
        };
    }

    private static Selector oneOf(FieldPath path, List<InputNode> values) {
        NavigableSet<byte[]> keys = new TreeSet<>(Collation::compare);
        values.forEach(value -> keys.add(value.value().key()));
        return new OneOf(path, keys);
    }

    private static boolean isOperator(InputNode member) {
        return member.name().startsWith("$");
    }
}
