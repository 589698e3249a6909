package tideline.client;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tideline.client.TidelineException.Refused;

/**
 * One collection, read and written as {@code T}. Writes here merge by {@code keep}; for other rules and for batches,
 * pass {@link Edit}s to {@link Tideline#write}. Reading a record that is not a {@code T} throws a
 * {@link MistypedRecordException}. Any field may be missing, so prefer {@code Integer} to {@code int}.
 */
public final class Records<T> {
    private static final Json NULL = Json.parse("null");

    private final Tideline replica;
    private final Reads reads;
    private final String collection;
    private final Class<T> type;
    private final Consumer<MistypedRecordException> onMistyped;

    Records(
            Tideline replica,
            Reads reads,
            String collection,
            Class<T> type,
            Consumer<MistypedRecordException> onMistyped) {
        this.replica = replica;
        this.reads = reads;
        this.collection = collection;
        this.type = type;
        this.onMistyped = onMistyped;
    }

    /**
     * A view whose scans and queries leave out each record that is not a {@code T}, and pass it to {@code report}.
     * {@link #get} still throws, since it would otherwise deny that the record exists.
     */
    public Records<T> skippingMistyped(Consumer<MistypedRecordException> report) {
        return new Records<>(replica, reads, collection, type, report);
    }

    public Optional<Stored<T>> get(String id) {
        return reads.get(collection, id).map(this::typed);
    }

    /** As {@link #get}, with the record's {@link Stored#tags}. */
    public Optional<Stored<T>> getWithTags(String id) {
        return reads.get(collection, id, true).map(this::typed);
    }

    public FileField file(String id, String field) {
        Target target = Target.of("records", collection, id, "files", field);
        return new FileField(reads.http(), target, reads.condition(), Map.of(), replica.idempotencyKey());
    }

    /** Fetches pages as the stream is read. Each page is of one instant; the whole scan is not. */
    public Stream<Stored<T>> scan(Range range) {
        return typed(reads.scan(collection, range));
    }

    /** As {@link #scan}, for the records that match a query. */
    public Stream<Stored<T>> query(Query query) {
        return typed(reads.query(collection, query));
    }

    /** As many matches as the query's limit, and at most 10,000, with a bookmark for those that follow. */
    public Page<T> page(Query query) {
        return typed(reads.page(collection, query));
    }

    /** How many records match, whatever the query's limit and bookmark. */
    public long count(Query query) {
        return reads.count(collection, query);
    }

    /**
     * The query's result, of up to 10,000 records: as it is now, and again whenever it changes. Close the stream. If the
     * connection breaks, or is silent for 30 seconds, it throws or ends, and nothing is lost by watching anew.
     */
    public Stream<List<Stored<T>>> watch(Query query) {
        return reads.watch(collection, query).map(page -> typed(page).records());
    }

    /** As {@link #watch}, for the number of matches. */
    public Stream<Long> watchCount(Query query) {
        return reads.watchCount(collection, query);
    }

    /** As {@link #scan}, for the records that have conflicts. */
    public Stream<Stored<T>> conflicts() {
        return typed(reads.conflicts(collection));
    }

    /** Every write that was made to a record while its collection kept history, oldest first. It is fetched in pages. */
    public Stream<PastWrite> history(String id) {
        return reads.history(collection, id);
    }

    /** Erases the history that this replica has of a record, from every replica. Needs admin access. */
    public Tag eraseHistory(String id) {
        return delete(
                        Target.of("records", collection, id, "history"),
                        reads.condition().forWrite())
                .last();
    }

    public Saved eraseHistoryThrough(String id, Duration timeout) {
        return delete(
                Target.of("records", collection, id, "history"),
                reads.condition().forPeer(timeout));
    }

    public Rules rules() {
        return reads.read(Target.of("collections", collection), Rules.class);
    }

    /** Replaces the collection's rules for the whole fleet. Needs admin access, and a depot. */
    public Tag putRules(Rules rules) {
        return put(
                        Target.of("collections", collection),
                        rules,
                        reads.condition().forWrite())
                .last();
    }

    public Saved putRulesThrough(Rules rules, Duration timeout) {
        return put(
                Target.of("collections", collection), rules, reads.condition().forPeer(timeout));
    }

    /** Defines an index for the whole fleet. List first the fields that queries fix, then the one that they sort by. */
    public Tag putIndex(String name, List<String> fields) {
        return putIndex(name, fields, reads.condition().forWrite()).last();
    }

    /** As {@link #putIndex(String, List)}, then waits for a peer to have it. It is saved whether or not one does. */
    public Saved putIndexThrough(String name, List<String> fields, Duration timeout) {
        return putIndex(name, fields, reads.condition().forPeer(timeout));
    }

    public Tag deleteIndex(String name) {
        return deleteIndex(name, reads.condition().forWrite()).last();
    }

    public Saved deleteIndexThrough(String name, Duration timeout) {
        return deleteIndex(name, reads.condition().forPeer(timeout));
    }

    public Tag put(String id, T body) {
        return replica.write(Edit.put(collection, id, Json.of(body)));
    }

    public Tag patch(String id, Map<String, ?> fields) {
        return replica.write(Edit.patch(collection, id, fields));
    }

    /** Changes counters and sets, so that changes which other replicas make meanwhile count too. */
    public Tag apply(String id, Update update) {
        return replica.write(Edit.update(collection, id, update));
    }

    public Tag delete(String id) {
        return replica.write(Edit.delete(collection, id));
    }

    /** Puts a record unless this replica has it, and gives no tag if it has. */
    public Optional<Tag> putIfAbsent(String id, T body) {
        return attempt(Edit.put(collection, id, Json.of(body)).ifAbsent());
    }

    /**
     * Patches a record with fields worked out from its body, and starts again if it has changed meanwhile. So no
     * update by another client of this replica is lost. That holds for <em>this replica only</em>: if two replicas each
     * add to the same field, one sum hides the other. For a counter, use {@link #apply}.
     * Gives no tag if there is no such record.
     *
     * @throws Refused with status 409 if the change removes a field that has other values in conflict, since those would
     *     go unseen. {@link #resolve} them first.
     */
    public Optional<Tag> update(String id, Function<T, Map<String, ?>> change) {
        replica.requireNoKey("update");
        for (var seen = reads.get(collection, id); seen.isPresent(); seen = reads.get(collection, id)) {
            String etag = Objects.requireNonNull(seen.get().etag(), "this replica is too old for conditional writes");
            Edit patch =
                    Edit.patch(collection, id, change.apply(typed(seen.get()).body()));
            requireNoUnseenRemoval(patch, seen.get());
            Optional<Tag> saved = attempt(patch.ifUnchanged(etag));
            if (saved.isPresent()) {
                return saved;
            }
        }
        return Optional.empty();
    }

    /**
     * Sets a field and settles the conflicts that {@code seen} shows on it. If another value has arrived since, whether
     * it won or lost, the choice could replace it unseen, so then nothing is saved. A null is kept if it is one of the
     * field's values, and otherwise removes the field.
     *
     * @throws Refused as a {@linkplain Refused#isPreconditionFailure failed precondition}, if the field has another
     *     value by now, or the record is gone
     */
    public Tag resolve(Stored<T> seen, String field, @Nullable Object value) {
        replica.requireNoKey("resolve");
        Edit choice = Edit.patch(collection, seen.id(), Collections.singletonMap(field, value))
                .resolving(seen.conflictTags(field));
        while (true) {
            Stored<Json> now = reads.get(collection, seen.id())
                    .filter(record -> showsTheSame(seen, record, field))
                    .orElseThrow(() -> changed(seen, field));
            if (seen.etag() == null && showsOnlyPart(seen, now, field)) {
                throw new Refused(
                        412,
                        "Nothing was saved, because a query showed only part of '%s' of %s/%s. Read it whole, and decide again."
                                .formatted(field, collection, seen.id()));
            }
            if (hasUnseenChanges(seen, now, field)) {
                throw changed(seen, field);
            }
            boolean keepsNull = Json.of(value).equals(NULL) && hasNull(now, field);
            Optional<Tag> saved = attempt(
                    choice.keepingNull(keepsNull ? List.of(field) : List.of()).ifUnchanged(now.etag()));
            if (saved.isPresent()) {
                return saved.get();
            }
        }
    }

    private Refused changed(Stored<T> seen, String field) {
        return new Refused(
                412,
                "Nothing was saved, because '%s' of %s/%s has changed. Read it, and decide again."
                        .formatted(field, collection, seen.id()));
    }

    /** A counter or a set goes by the tag of its newest change, so an older one that arrives late alters only its value. */
    private boolean hasUnseenChanges(Stored<T> seen, Stored<Json> now, String field) {
        if (seen.etag() != null && seen.etag().equals(now.etag())) {
            return false;
        }
        Json shown = now.body().members().get(field);
        List<Json> known = conflictingValues(seen, field);
        return (mayBeTotal(shown)
                        && !Objects.equals(shown, seen.bodyAsRead().members().get(field)))
                || conflictingValues(now, field).stream()
                        .anyMatch(value -> mayBeTotal(value) && !known.contains(value));
    }

    /** Whether it is a number or an array. */
    private static boolean mayBeTotal(@Nullable Json value) {
        return value != null && "-0123456789[".indexOf(value.toString().charAt(0)) >= 0;
    }

    /** A removal takes a field's conflicting values too. */
    private void requireNoUnseenRemoval(Edit patch, Stored<Json> seen) {
        Map<String, Json> fields = Objects.requireNonNull(patch.body()).members();
        Map<String, Json> shown = seen.body().members();
        seen.conflicts().forEach((field, conflicts) -> {
            if (Objects.equals(fields.get(field), NULL)
                    && conflicts.stream().anyMatch(conflict -> !Objects.equals(conflict.value(), shown.get(field)))) {
                throw new Refused(
                        409,
                        "Nothing was saved, because '%s' of %s/%s has conflicting values that this would remove unseen. Resolve them first."
                                .formatted(field, collection, seen.id()));
            }
        });
    }

    /** Only a field with conflicts says which write it shows. */
    private boolean showsTheSame(Stored<T> seen, Stored<Json> now, String field) {
        // A record that has been serialised has lost its whole body, but not its ETag.
        if (seen.etag() != null && seen.etag().equals(now.etag())) {
            return true;
        }
        if (!seen.conflictTags(field).containsAll(now.conflictTags(field))) {
            return false;
        }
        Stored.Winner winner = seen.winners().get(field);
        if (winner != null) {
            return winner.equals(now.winners().get(field));
        }
        return Objects.equals(
                seen.bodyAsRead().members().get(field), now.body().members().get(field));
    }

    /** Whether {@link Query#only} left out part of one of the field's values. Both records show the same writes. */
    private boolean showsOnlyPart(Stored<T> seen, Stored<Json> whole, String field) {
        boolean hasItsJson = seen.wholeBody() != null || seen.body() instanceof Json;
        return !conflictingValues(seen, field).containsAll(conflictingValues(whole, field))
                || (hasItsJson
                        && !Objects.equals(
                                seen.bodyAsRead().members().get(field),
                                whole.body().members().get(field)));
    }

    private static List<Json> conflictingValues(Stored<?> record, String field) {
        return record.conflicts().getOrDefault(field, List.of()).stream()
                .map(Stored.Conflict::value)
                .toList();
    }

    private static boolean hasNull(Stored<Json> record, String field) {
        return Objects.equals(record.body().members().get(field), NULL)
                || conflictingValues(record, field).contains(NULL);
    }

    private Stored<T> typed(Stored<Json> record) {
        try {
            return record.with(record.body().as(type));
        } catch (IllegalArgumentException e) {
            throw new MistypedRecordException(record, type, e);
        }
    }

    private Stream<Stored<T>> typed(Stream<Stored<Json>> records) {
        return records.flatMap(record -> {
            try {
                return Stream.of(typed(record));
            } catch (MistypedRecordException e) {
                onMistyped.accept(e);
                return Stream.empty();
            }
        });
    }

    private Page<T> typed(Page<Json> page) {
        return new Page<>(typed(page.records().stream()).toList(), page.bookmark(), page.index());
    }

    private Saved putIndex(String name, List<String> fields, Wait wait) {
        return put(Target.of("indexes", collection, name), Map.of("fields", fields), wait);
    }

    private Saved deleteIndex(String name, Wait wait) {
        return delete(Target.of("indexes", collection, name), wait);
    }

    private Saved put(Target target, Object body, Wait wait) {
        Http http = reads.http();
        return http.saved(http.send("PUT", target, wait, Json.of(body), replica.idempotencyKey()), wait);
    }

    private Saved delete(Target target, Wait wait) {
        return reads.http().saved(reads.http().delete(target, wait, replica.idempotencyKey()), wait);
    }

    private Optional<Tag> attempt(Edit conditional) {
        try {
            return Optional.of(replica.write(conditional));
        } catch (Refused refused) {
            if (refused.isPreconditionFailure()) {
                return Optional.empty();
            }
            throw refused;
        }
    }
}
