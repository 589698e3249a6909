package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.client.Stored.Conflict;
import tideline.client.TidelineException.Refused;

/** The reading calls, each made under the same wait. */
record Reads(Http http, Wait condition) {
    private static final int PAGE_RECORDS = 1000;
    private static final int MOST_RECORDS = 10_000;

    /** A record on the wire, where the collection is left out if the path has named it. */
    private record Shown(
            @Nullable String collection,
            String id,
            Json body,
            Tag tag,
            Map<String, List<Conflict>> conflicts,
            @Nullable Map<String, Stored.Winner> winners,
            @JsonProperty("written_at_millis") @Nullable Long writtenAtMillis) {
        <T> Stored<T> in(String asked, Class<T> type, @Nullable String etag) {
            return new Stored<>(
                    asked,
                    id,
                    body.as(type),
                    tag,
                    conflicts,
                    winners == null ? Map.of() : winners,
                    writtenAtMillis,
                    etag);
        }

        Stored<Json> untyped() {
            return in(Objects.requireNonNull(collection), Json.class, null);
        }
    }

    private record Page(List<Shown> records, @Nullable String next) {}

    private record Question(
            String collection,
            Json selector,
            List<Map<String, String>> sort,
            @Nullable List<String> fields,
            long limit,
            @Nullable String bookmark,
            boolean count,
            @Nullable String conflicts) {
        static Json of(String collection, Query query, long mostRecords, @Nullable String bookmark, boolean count) {
            long limit = Math.min(query.limit(), mostRecords);
            return Json.of(new Question(
                    collection,
                    query.selector(),
                    query.sort(),
                    query.fields(),
                    limit,
                    bookmark,
                    count,
                    query.conflicts()));
        }
    }

    private record Found(List<Shown> records, @Nullable String bookmark) {
        <T> List<Stored<T>> in(String collection, Class<T> type) {
            return records.stream()
                    .map(shown -> shown.in(collection, type, null))
                    .toList();
        }
    }

    private record Count(long count) {}

    <T> Optional<Stored<T>> get(String collection, String id, Class<T> type) {
        try {
            Http.Answer answer = http.get(Target.of("records", collection, id), condition);
            return Optional.of(Json.read(answer.body(), Shown.class).in(collection, type, answer.etag()));
        } catch (Refused refused) {
            // A proxy that changes the path gets a 404 too, which says nothing of the record.
            if (refused.status() == 404 && !String.valueOf(refused.getMessage()).startsWith("There is no such call")) {
                return Optional.empty();
            }
            throw refused;
        }
    }

    <T> Stream<Stored<T>> scan(String collection, Range range, Class<T> type) {
        Target target = Target.of("records", collection).with("prefix", range.prefix());
        return pages(target, range.after(), range.limit()).map(shown -> shown.in(collection, type, null));
    }

    <T> Stream<Stored<T>> query(String collection, Query query, Class<T> type) {
        Function<@Nullable String, Found> fetch =
                bookmark -> ask(Question.of(collection, query, PAGE_RECORDS, bookmark, false), Found.class);
        return Stream.iterate(
                        Optional.of(fetch.apply(null)),
                        Optional::isPresent,
                        page -> page.map(Found::bookmark).map(fetch))
                .flatMap(page -> page.orElseThrow().in(collection, type).stream())
                .limit(query.limit());
    }

    long count(String collection, Query query) {
        return ask(Question.of(collection, query, 1, null, true), Count.class).count();
    }

    <T> Stream<List<Stored<T>>> watch(String collection, Query query, Class<T> type) {
        Target target = Target.of("query", "live").with("q", Question.of(collection, query, MOST_RECORDS, null, false));
        return lines(target)
                .filter(line -> line.startsWith("data:"))
                .map(line ->
                        Json.read(line.substring("data:".length()), Found.class).in(collection, type));
    }

    Stream<Stored<Json>> conflicts() {
        return pages(Target.of("conflicts"), null, Long.MAX_VALUE).map(Shown::untyped);
    }

    Stream<Stored<Json>> export() {
        return lines(Target.of("export"))
                .map(line -> Json.read(line, Shown.class).untyped());
    }

    <T> T read(Target target, Class<T> type) {
        return Json.read(http.get(target, condition).body(), type);
    }

    private <T> T ask(Json question, Class<T> type) {
        return Json.read(
                http.send("POST", Target.of("query"), condition, question).body(), type);
    }

    private Stream<String> lines(Target target) {
        Download lines = http.stream(target, condition, null);
        return Stream.generate(lines::nextLine)
                .takeWhile(Optional::isPresent)
                .map(Optional::orElseThrow)
                .onClose(lines::close);
    }

    private Stream<Shown> pages(Target target, @Nullable String after, long limit) {
        Target sized = target.with("limit", Math.min(limit, PAGE_RECORDS));
        return Stream.iterate(
                        Optional.of(read(sized.with("after", after), Page.class)),
                        Optional::isPresent,
                        page -> page.map(Page::next).map(next -> read(sized.with("after", next), Page.class)))
                .flatMap(page -> page.orElseThrow().records().stream())
                .limit(limit);
    }
}
