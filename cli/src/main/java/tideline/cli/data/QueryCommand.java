package tideline.cli.data;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tideline.client.Json;
import tideline.client.Query;
import tideline.client.Records;
import tideline.client.Tideline;

@Command(
        name = "query",
        description = "Lists the records of a collection that match a selector.",
        footer = "%nFor example: tideline query defects '{\"severity\":{\"$gte\":4}}' --sort logged_at:desc --limit 50")
public final class QueryCommand extends ReadCommand {
    @Parameters(index = "0", paramLabel = "COLLECTION")
    private String collection = "";

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "SELECTOR",
            description = "In JSON, with $eq, $ne, $gt, $gte, $lt, $lte, $in, $nin, $exists, $regex, $all, $size,"
                    + " $elemMatch, $not, $and, $or and $nor. Default: all.")
    private String selector = "{}";

    @Option(names = "--sort", paramLabel = "FIELD[:desc]", split = ",", description = "Default: by id.")
    private List<String> sort = List.of();

    @Option(names = "--fields", paramLabel = "FIELD", split = ",", description = "Only these parts of each body.")
    private @Nullable List<String> fields;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after this many. Default: all.")
    private long limit = Long.MAX_VALUE;

    @Option(names = "--any-conflict", description = "Match by conflicting values too, and not only by those shown.")
    private boolean anyConflict;

    @Option(names = "--count", description = "Print only how many match.")
    private boolean count;

    @Override
    ExitCode read(Tideline replica) throws IOException {
        Records<Json> records = replica.records(collection, Json.class);
        if (count) {
            long matches = records.count(query());
            print(Map.of("count", matches), Long.toString(matches));
        } else {
            printAll(records.query(query()), HumanText::row);
        }
        return ExitCode.DONE;
    }

    private Query query() {
        Query query = Query.where(Json.parse(selector)).atMost(limit);
        for (String by : sort) {
            String field = by.replaceFirst("(?i):(asc|desc)$", "");
            query = by.substring(field.length()).equalsIgnoreCase(":desc")
                    ? query.descending(field)
                    : query.ascending(field);
        }
        query = anyConflict ? query.orAnyConflict() : query;
        return fields == null ? query : query.only(fields);
    }
}
