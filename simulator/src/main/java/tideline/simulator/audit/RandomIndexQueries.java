package tideline.simulator.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tideline.query.index.IndexDefinition;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;

/** Makes indexes, and queries that they can serve, on the fields that {@code Clients} write. */
public record RandomIndexQueries(RandomGenerator random) {
    /** Their values repeat, and are of every type. */
    public static final List<String> CODE_FIELDS = List.of("x", "y");

    private static final List<String> SCALARS = List.of("0", "1", "1.0", "2", "3", "true", "null");
    private static final List<String> INDEXES = List.of("x", "y", "x,y", "y,x", "x,a", "a", "x,y,b", "y.z,x");

    public String anyCode() {
        return switch (random.nextInt(8)) {
            case 0 -> "[%s,%s]".formatted(pick(SCALARS), pick(SCALARS));
            case 1 -> "{\"z\":%s}".formatted(pick(SCALARS));
            default -> pick(SCALARS);
        };
    }

    /** Defines, redefines or drops one of a few indexes. */
    public Edit anyDefinition() {
        Key key = IndexDefinition.keyOf("defects", "index-" + random.nextInt(3));
        String fields = "{\"fields\":[\"%s\"]}".formatted(pick(INDEXES).replace(",", "\",\""));
        return random.nextInt(6) == 0
                ? new Edit(Op.DELETE, Merge.LATEST, key, List.of(), List.of())
                : IndexDefinition.toEdit(key, fields.getBytes(UTF_8));
    }

    /** The members of a query, without a bookmark. */
    String anyQuery() {
        String selector = Stream.of("x", "y", "a", "y.z")
                .filter(field -> random.nextInt(CODE_FIELDS.contains(field) ? 2 : 5) == 0)
                .map(field -> "\"%s\":%s".formatted(field, anyCondition(field)))
                .collect(Collectors.joining(",", "{", "}"));
        if (random.nextInt(6) == 0) {
            selector = "{\"$and\":[%s],\"$nor\":[{\"y\":%s}]}".formatted(selector, anyCondition("y"));
        }
        String sort = random.nextBoolean()
                ? "[]"
                : "[{\"%s\":\"%s\"}]".formatted(pick(List.of("x", "y", "a")), pick(List.of("asc", "desc")));
        return """
                "collection":"defects", "selector":%s, "sort":%s, "limit":%d, "count":%b, "conflicts":%s""".formatted(
                        selector,
                        sort,
                        1 + random.nextInt(8),
                        random.nextInt(4) == 0,
                        random.nextInt(3) == 0 ? "\"any\"" : "null");
    }

    private String anyCondition(String field) {
        String value = field.equals("a") ? "\"%d\"".formatted(random.nextInt(10)) : pick(SCALARS.subList(0, 5));
        return switch (random.nextInt(field.equals("a") ? 5 : 12)) {
            case 0 -> "{\"$gte\":%s}".formatted(value);
            case 1 -> "{\"$lt\":%s}".formatted(value);
            case 2 -> "{\"$exists\":true}";
            case 3 -> "{\"$not\":{\"$gte\":%s}}".formatted(value);
            case 4 -> field.equals("a") ? "{\"$regex\":\"%d$\"}".formatted(random.nextInt(10)) : "{\"$size\":2}";
            case 5 -> "{\"$in\":[%s,%s]}".formatted(value, pick(SCALARS));
            case 6 -> "{\"$all\":[%s,%s]}".formatted(value, pick(SCALARS));
            case 7 -> "{\"$elemMatch\":{\"$gte\":%s,\"$lt\":3}}".formatted(value);
            default -> pick(SCALARS);
        };
    }

    private String pick(List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
