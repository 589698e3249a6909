package tideline.server.api;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Edits and queries over so few ids, fields and values that they keep meeting. */
record RandomQueries(Random random) {
    static final List<String> PATHS = List.of("a", "b", "c", "d.x");

    private static final String LONG = "\"" + "x".repeat(300);
    private static final List<String> COMMON = List.of("1", "2", "3", "\"p\"");
    private static final List<String> RARE = List.of(
            "null",
            "true",
            "-1.5",
            "1.0",
            "\"\"",
            "\"p\\u0000\"",
            LONG + "1\"",
            LONG + "2\"",
            "\"" + "x".repeat(200) + "\"",
            "\"" + "x".repeat(253) + "\"",
            "[]",
            "[1,2]",
            "[3,\"p\",[1]]",
            "{\"x\":1}",
            "{\"x\":2}",
            "[{\"x\":1},{\"x\":3}]",
            IntStream.range(0, 300).mapToObj(Integer::toString).collect(joining(",", "[", "]")));

    /** @param sort the elements of the array, each followed by a comma */
    record Query(String selector, String sort, int limit, boolean anyConflict) {}

    String batch(int lines) {
        return Stream.generate(this::edit).limit(lines).collect(joining("\n"));
    }

    Query query() {
        List<String> paths = new ArrayList<>(PATHS);
        if (random.nextBoolean()) {
            Collections.shuffle(paths, random);
        }
        if (random.nextInt(4) == 0) {
            paths.add(random.nextInt(paths.size()), "_id");
        }
        int conditions = random.nextInt(4);
        String selector = paths.subList(0, conditions).stream()
                .map(path -> "\"" + path + "\":" + condition(path.equals("_id") ? this::id : this::value))
                .collect(joining(",", "{", "}"));
        if (random.nextInt(5) == 0) {
            selector =
                    "{\"$and\":[%s],\"$nor\":[{\"%s\":%s}]}".formatted(selector, pick(PATHS), condition(this::value));
        }
        int firstSorted = random.nextInt(conditions + 1);
        String direction = pick(List.of("asc", "desc"));
        String sort = paths.stream()
                .skip(firstSorted)
                .limit(random.nextInt(4))
                .map(path -> "{\"%s\":\"%s\"},".formatted(path, random.nextInt(6) == 0 ? "asc" : direction))
                .collect(joining());
        return new Query(selector, sort, pick(List.of(1, 3, 10, 1_000)), random.nextInt(3) == 0);
    }

    private String condition(Supplier<String> values) {
        return switch (random.nextInt(11)) {
            case 0 -> "{" + comparison(pick(List.of("$gt", "$gte", "$lt", "$lte", "$ne")), values) + "}";
            case 1 -> "{" + comparison("$gte", values) + "," + comparison("$lt", values) + "}";
            case 2 -> "{\"%s\":[%s,%s]}".formatted(pick(List.of("$in", "$in", "$nin")), values.get(), values.get());
            case 3 -> random.nextBoolean() ? "{\"$exists\":" + random.nextBoolean() + "}" : values.get();
            case 4, 5 -> onTextOrArray(values);
            case 6 ->
                "{\"$not\":%s}"
                        .formatted(
                                random.nextBoolean() ? onTextOrArray(values) : "{" + comparison("$gt", values) + "}");
            default -> values.get();
        };
    }

    /** Some of these turn on the end of a long string or array, which an index does not keep. */
    private String onTextOrArray(Supplier<String> values) {
        return switch (random.nextInt(5)) {
            case 0 -> "{\"$regex\":\"%s\",\"$options\":\"i\"}".formatted(pick(List.of("^P", "x1$", "^x{200}$", "1")));
            case 1 -> "{\"$size\":%s}".formatted(pick(List.of(0, 2, 3, 300)));
            case 2 -> "{\"$all\":[%s,%s]}".formatted(values.get(), random.nextInt(4) == 0 ? "299" : values.get());
            case 3 -> "{\"$elemMatch\":{%s}}".formatted(comparison(pick(List.of("$eq", "$gt", "$ne")), values));
            default -> "{\"$elemMatch\":{\"x\":%s}}".formatted(values.get());
        };
    }

    private static String comparison(String operator, Supplier<String> values) {
        String value = values.get();
        boolean isRefused = value.equals("null") && List.of("$gt", "$lt").contains(operator);
        return "\"%s\":%s".formatted(isRefused ? operator + "e" : operator, value);
    }

    private String id() {
        return "\"" + random.nextInt(150) + "\"";
    }

    private String edit() {
        String op = pick(List.of("put", "put", "put", "patch", "patch", "patch", "patch", "delete"));
        String body = Stream.of("a", "b", "c", "d", "other")
                .filter(_ -> !op.equals("delete") && random.nextInt(10) < (op.equals("put") ? 9 : 2))
                .map(name -> "\"" + name + "\":" + (name.equals("d") ? "{\"x\":" + value() + "}" : value()))
                .collect(joining(",", "{", "}"));
        return "{\"op\":\"%s\",\"collection\":\"c\",\"id\":\"%d\",\"body\":%s,\"merge\":\"%s\"}"
                .formatted(op, random.nextInt(150), body, pick(List.of("keep", "keep", "latest")));
    }

    private String value() {
        return pick(random.nextInt(6) == 0 ? RARE : COMMON);
    }

    private <T> T pick(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
