package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.client.Stored.Conflict;
import tideline.client.TidelineException.Refused;

/** The reading calls, each made under the same wait. */
record Reads(Http http, Wait condition, boolean isWithinScope) {
    private static final int PAGE_RECORDS = 1000;
    private static final int MOST_RECORDS = 10_000;

    /** A record on the wire, where the collection is left out if the path has named it. */
    record Shown(
            @Nullable String collection,
            String id,
            Json body,
            Tag tag,
            Map<String, List<Conflict>> conflicts,
            @Nullable Map<String, Stored.Winner> winners,
            @JsonProperty("written_at_millis") @Nullable Long writtenAtMillis,
            @JsonProperty("written_by") @Nullable String writtenBy,
            @Nullable List<Tag> tags) {
        Stored<Json> in(String asked, @Nullable String etag) {
            return new Stored<>(
                    asked,
                    id,
                    body,
                    tag,
                    conflicts,
                    winners == null ? Map.of() : winners,
                    writtenAtMillis,
                    etag,
                    null,
                    writtenBy,
                    tags);
        }

        Stored<Json> located() {
            return in(Objects.requireNonNull(collection), null);
        }
    }

    private interface Paged<T> {
        List<T> records();

        @Nullable
        String next();
    }

    private record Listed(List<Shown> records, @Nullable String next) implements Paged<Shown> {}

    private record History(
            @JsonProperty("writes") List<PastWrite> records,
            @Nullable String next) implements Paged<PastWrite> {}

    private record Question(
            String collection,
            Json selector,
            List<Map<String, String>> sort,
            @Nullable List<String> fields,
            long limit,
            @Nullable String bookmark,
            boolean count,
            @Nullable String conflicts) {
        static Json forRecords(String collection, Query query, long mostRecords) {
            return Json.of(new Question(
                    collection,
                    query.selector(),
                    query.sort(),
                    query.fields(),
                    Math.min(query.limit(), mostRecords),
                    query.bookmark(),
                    false,
                    query.conflicts()));
        }

        static Json forCount(String collection, Query query) {
            return Json.of(
                    new Question(collection, query.selector(), List.of(), null, 1, null, true, query.conflicts()));
        }
    }

    private record Found(
            List<Shown> records,
            @Nullable String bookmark,
            @Nullable String index) {
        Page<Json> in(String collection) {
            return new Page<>(
                    records.stream().map(shown -> shown.in(collection, null)).toList(), bookmark, index);
        }
    }

    private record Count(long count) {}

    Optional<Stored<Json>> get(String collection, String id) {
        return get(collection, id, false);
    }

    Optional<Stored<Json>> get(String collection, String id, boolean listsTags) {
        return unlessMissing(() -> {
            Http.Answer answer =
                    http.get(Target.of("records", collection, id).with("tags", listsTags ? true : null), condition);
            return http.parse(answer, Shown.class).in(collection, answer.etag());
        });
    }

    static <T> Optional<T> unlessMissing(Supplier<T> read) {
        try {
            return Optional.of(read.get());
        } catch (Refused refused) {
            // A proxy that changes the path gets a 404 too, which says nothing of the record.
            if (refused.status() == 404 && !String.valueOf(refused.getMessage()).startsWith("There is no such call")) {
                return Optional.empty();
            }
            throw refused;
        }
    }

    Stream<Stored<Json>> scan(String collection, Range range) {
        Target target = overMany("records", collection).with("prefix", range.prefix());
        return pages(target, range.after(), range.limit()).map(shown -> shown.in(collection, null));
    }

    Stream<PastWrite> history(String collection, String id) {
        return pages(Target.of("records", collection, id, "history"), null, Long.MAX_VALUE, History.class);
    }

    Page<Json> page(String collection, Query query) {
        return ask(Question.forRecords(collection, query, MOST_RECORDS), Found.class)
                .in(collection);
    }

    Stream<Stored<Json>> query(String collection, Query query) {
        Query paged = query.atMost(Math.min(query.limit(), PAGE_RECORDS));
        return Stream.iterate(
                        Optional.of(page(collection, paged)),
                        Optional::isPresent,
                        last -> last.map(Page::bookmark).map(next -> page(collection, paged.following(next))))
                .flatMap(page -> page.orElseThrow().records().stream())
                .limit(query.limit());
    }

    long count(String collection, Query query) {
        return ask(Question.forCount(collection, query), Count.class).count();
    }

    Stream<Page<Json>> watch(String collection, Query query) {
        return follow(Question.forRecords(collection, query, MOST_RECORDS), Found.class)
                .map(found -> found.in(collection));
    }

    Stream<Long> watchCount(String collection, Query query) {
        return follow(Question.forCount(collection, query), Count.class).map(Count::count);
    }

    /** @param collection null for all */
    Stream<Stored<Json>> conflicts(@Nullable String collection) {
        return pages(overMany("conflicts").with("collection", collection), null, Long.MAX_VALUE)
                .map(Shown::located);
    }

    Stream<Stored<Json>> export(List<String> ranges) {
        return lines(overRanges("export", ranges), Map.of("Accept", Download.MARKED_NDJSON))
                .map(line -> http.parse(line, Shown.class).located());
    }

    Reads under(Wait other) {
        return new Reads(http, other, isWithinScope);
    }

    /** For a call that reads many records. */
    Target overMany(String... path) {
        return Target.of(path).with("within", isWithinScope ? "scope" : null);
    }

    Target overRanges(String path, List<String> ranges) {
        Target target = overMany(path);
        for (String range : ranges) {
            target = target.with("scope", Objects.requireNonNull(range));
        }
        return target;
    }

    <T> T read(Target target, Class<T> type) {
        return http.parse(http.get(target, condition), type);
    }

    private <T> T ask(Json question, Class<T> type) {
        return http.parse(http.send("POST", overMany("query"), condition, question, null), type);
    }

    private <T> Stream<T> follow(Json question, Class<T> type) {
        return lines(overMany("query", "live").with("q", question), Map.of())
                .filter(line -> line.startsWith("data:"))
                .map(line -> http.parse(line.substring("data:".length()), type));
    }

    private Stream<String> lines(Target target, Map<String, String> headers) {
        return http.stream(target, condition, headers).lines();
    }

    private Stream<Shown> pages(Target target, @Nullable String after, long limit) {
        return pages(target, after, limit, Listed.class);
    }

    private <T, P extends Paged<T>> Stream<T> pages(Target target, @Nullable String after, long limit, Class<P> type) {
        Target sized = target.with("limit", Math.min(limit, PAGE_RECORDS));
        return Stream.iterate(
                        Optional.of(read(sized.with("after", after), type)),
                        Optional::isPresent,
                        page -> page.map(Paged::next).map(next -> read(sized.with("after", next), type)))
                .flatMap(page -> page.orElseThrow().records().stream())
                .limit(limit);
    }
}
