package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.client.Stored.Conflict;
import tideline.client.TidelineException.Refused;

/** The reading calls, each made under the same wait. */
record Reads(Http http, Wait condition) {
    private static final int PAGE_RECORDS = 1000;

    /** A record on the wire, where the collection is left out if the path has named it. */
    private record Shown(
            @Nullable String collection,
            String id,
            Json body,
            Tag tag,
            Map<String, List<Conflict>> conflicts,
            @JsonProperty("written_at_millis") @Nullable Long writtenAtMillis) {
        <T> Stored<T> in(String asked, Class<T> type, @Nullable String etag) {
            return new Stored<>(asked, id, body.as(type), tag, conflicts, writtenAtMillis, etag);
        }

        Stored<Json> untyped() {
            return in(Objects.requireNonNull(collection), Json.class, null);
        }
    }

    private record Page(List<Shown> records, @Nullable String next) {}

    <T> Optional<Stored<T>> get(String collection, String id, Class<T> type) {
        try {
            Http.Answer answer = http.get(Target.of("records", collection, id), condition);
            return Optional.of(Json.read(answer.body(), Shown.class).in(collection, type, answer.etag()));
        } catch (Refused refused) {
            if (refused.status() == 404) {
                return Optional.empty();
            }
            throw refused;
        }
    }

    <T> Stream<Stored<T>> scan(String collection, Range range, Class<T> type) {
        Target target = Target.of("records", collection).with("prefix", range.prefix());
        return pages(target, range.after(), range.limit()).map(shown -> shown.in(collection, type, null));
    }

    Stream<Stored<Json>> conflicts() {
        return pages(Target.of("conflicts"), null, Long.MAX_VALUE).map(Shown::untyped);
    }

    Stream<Stored<Json>> export() {
        Download lines = http.stream(Target.of("export"), condition, null);
        return Stream.generate(lines::nextLine)
                .takeWhile(Optional::isPresent)
                .map(line -> Json.read(line.orElseThrow(), Shown.class).untyped())
                .onClose(lines::close);
    }

    <T> T read(Target target, Class<T> type) {
        return Json.read(http.get(target, condition).body(), type);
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
