package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client of one replica. Thread-safe; every call blocks, and fails with a {@link TidelineException}.
 *
 * {@snippet :
 * Tag logged = train.records("defects", Defect.class).put("D1", new Defect("crack", 4));
 * depot.after(logged, Duration.ofSeconds(10)).records("defects", Defect.class).get("D1");
 * }
 */
public final class Tideline implements AutoCloseable {
    /** The same on replicas that hold the same data. */
    public record Digest(String digest, long records) {}

    private record Tags(@JsonProperty(required = true) List<Tag> tags) {}

    private final Http http;
    private final Reads reads;
    private final @Nullable IdempotencyKey idempotencyKey;

    private Tideline(Reads reads, @Nullable IdempotencyKey idempotencyKey) {
        this.http = reads.http();
        this.idempotencyKey = idempotencyKey;
        this.reads = reads;
    }

    public static Tideline connect(Endpoint endpoint) {
        return new Tideline(new Reads(new Http(endpoint), Wait.NONE, false), null);
    }

    /**
     * A view whose reads wait until this replica shows a write, wherever it was made. A replica always shows its own
     * writes, so this is for carrying on at another one. Views share their client's connections, and its closing.
     * {@link #status} never waits, so that it can say why a wait failed.
     *
     * @throws IllegalStateException if this view waits already, since a read can wait for only one thing
     */
    public Tideline after(Tag write, Duration timeout) {
        return waitingFor(write.text(), timeout);
    }

    /** A view whose reads wait until this replica has caught up with its peers. Otherwise as {@link #after}. */
    public Tideline whenCurrent(Duration timeout) {
        return waitingFor("current", timeout);
    }

    /**
     * A view that takes a restoring replica's answers, which may lack any record, and has conditions checked against
     * what it holds. Without this, such a replica refuses both, and takes only plain writes.
     *
     * <p>It is off because "no such record" may then be wrong. Use it where part of the data is better than none, a gain
     * that was not measured. See journal/off-by-default.md.
     */
    public Tideline allowingPartial() {
        Wait wait = reads.condition();
        return new Tideline(reads.under(new Wait(wait.condition(), wait.timeout(), true)), idempotencyKey);
    }

    /**
     * A view with which it is safe to write again after a {@link TidelineException.NoAnswer}. If the replica has saved
     * the same edits under this key, it answers with their tags and saves nothing more. It remembers its latest 10,000
     * keys or so. {@link Records#update} and {@link Records#resolve} refuse such a view.
     *
     * <p>A replica whose disk was replaced in between may be unable to tell, and the retry then ends in {@code NoAnswer} too.
     * Retry within 15 minutes. A key that this process has not sent is taken for new.
     *
     * @param key random text for this one write or batch, such as a UUID
     */
    public Tideline withIdempotencyKey(String key) {
        return new Tideline(reads, new IdempotencyKey(key, null));
    }

    /**
     * As {@link #withIdempotencyKey(String)}, for a key that another process may have sent, such as one from a queue that
     * outlives a restart.
     *
     * @param created a time before the key was first sent
     */
    public Tideline withIdempotencyKey(String key, Instant created) {
        return new Tideline(reads, new IdempotencyKey(key, Objects.requireNonNull(created)));
    }

    /**
     * A view whose scans, queries, lists, exports and feeds cover only the ranges that the user may read and the replica
     * holds. Without this, one that reaches beyond them is refused with 403 or 421, so that a part is never taken for the whole.
     */
    public Tideline withinScope() {
        return new Tideline(new Reads(http, reads.condition(), true), idempotencyKey);
    }

    public Users users() {
        return new Users(reads, reads.condition().forWrite(), idempotencyKey);
    }

    /** Whose the token is, and what it allows. */
    public Me me() {
        return reads.read(Target.of("me"), Me.class);
    }

    /** The part of what the token may read that this replica holds. A replica before 0.5.1 does not say, and counts as full. */
    public List<String> heldRanges() {
        record Held(@Nullable List<String> held) {}
        return Objects.requireNonNullElse(
                reads.read(Target.of("me"), Held.class).held(), List.of("*"));
    }

    /** For each of up to 32 files, whether this replica or a depot in its reach has the bytes. */
    public List<Boolean> keepsFiles(List<FileReference> files) {
        record Place(boolean here, @JsonProperty("on_depot") boolean onDepot) {}
        record Places(@JsonProperty(required = true) List<Place> files) {}
        Http.Answer answer =
                http.send("POST", Target.of("deliveries"), Wait.NONE, Json.of(Map.of("files", files)), null);
        return http.parse(answer, Places.class).files().stream()
                .map(place -> place.here() || place.onDepot())
                .toList();
    }

    /** A collection whose records Jackson maps to {@code type}. {@link Json} takes any record. */
    public <T> Records<T> records(String collection, Class<T> type) {
        return new Records<>(this, reads, collection, type, mistyped -> {
            throw mistyped;
        });
    }

    public Tag write(Edit edit) {
        return write(List.of(edit)).last();
    }

    /** Saves up to 10,000 edits and 16 MiB, in order, all or nothing. */
    public Saved write(List<Edit> batch) {
        return save(batch, reads.condition().forWrite());
    }

    /** As {@link #write(List)}, then waits for a peer to have the batch. It is saved whether or not one does. */
    public Saved writeThrough(List<Edit> batch, Duration timeout) {
        return save(batch, reads.condition().forPeer(timeout));
    }

    /** The records that have conflicts, in all collections. */
    public Stream<Stored<Json>> conflicts() {
        return reads.conflicts(null);
    }

    /** The names of the collections that have records, in order. */
    public List<String> collections() {
        record Names(List<String> collections) {}
        return reads.read(reads.overMany("collections"), Names.class).collections();
    }

    /** Every record as of one instant. Close the stream. One that is cut short throws, rather than ending. */
    public Stream<Stored<Json>> export() {
        return export(List.of());
    }

    /** @param scope the only ranges to export, such as {@code defects/D020..D039}. None means every record */
    public Stream<Stored<Json>> export(List<String> scope) {
        return reads.export(scope);
    }

    /** The writes that this replica shows after {@code cursor}, or from now on if that is null. See also {@link ChangeFeed#OLDEST}. */
    public ChangeFeed changes(@Nullable String cursor) {
        return changes(cursor, null);
    }

    /** @param collection the only one whose writes are wanted, or null for all */
    public ChangeFeed changes(@Nullable String cursor, @Nullable String collection) {
        return ChangeFeed.open(
                http, reads.overMany("changes").with("collection", collection), reads.condition(), cursor);
    }

    /**
     * The records of some ranges that have changed since a checkpoint, and then a new checkpoint.
     *
     * @param scope such as {@code defects/D020..D039}, or {@code *} for everything
     * @param checkpoint from any replica, or null for all of the records
     */
    public Sync sync(List<String> scope, @Nullable String checkpoint) {
        return new Sync(reads, scope, checkpoint, false, false);
    }

    /** As {@link #sync}, but it goes on, with a checkpoint at least every second while the ranges change. */
    public Sync syncLive(List<String> scope, @Nullable String checkpoint) {
        return new Sync(reads, scope, checkpoint, true, false);
    }

    /** As {@link #sync} or {@link #syncLive}, with each record's {@link Stored#tags}. */
    public Sync syncWithTags(List<String> scope, @Nullable String checkpoint, boolean isLive) {
        return new Sync(reads, scope, checkpoint, isLive, true);
    }

    /** The bytes of a backup as of one instant, for {@code tideline restore}. Close the stream. Needs admin access. */
    public InputStream backup() {
        return backup(Target.of("backup"));
    }

    /** As {@link #backup}, which fails if the replica has a damaged file that no peer can repair. This saves all the rest. */
    public InputStream backupAllowingDamagedFiles() {
        return backup(Target.of("backup").with("allow_damaged_files", true));
    }

    private InputStream backup(Target target) {
        return new WholeBackup(http.stream(target, reads.condition(), Map.of()), http);
    }

    /** The fleet's indexes, and how far this replica has built each. */
    public List<Index> indexes() {
        record Indexes(List<Index> indexes) {}
        return reads.read(reads.overMany("indexes"), Indexes.class).indexes();
    }

    public Digest digest() {
        return digest(List.of());
    }

    /** Of only some ranges, so that replicas with different scopes can be compared. */
    public Digest digest(List<String> scope) {
        return reads.read(reads.overRanges("digest", scope), Digest.class);
    }

    /** The replica's state, links and progress, as {@code /openapi.json} describes them. */
    public JsonNode status() {
        return http.parse(http.get(Target.of("status"), Wait.NONE), JsonNode.class);
    }

    /** As {@link #status}, once what this view waits for has happened. */
    public JsonNode awaitStatus() {
        return reads.read(Target.of("status"), JsonNode.class);
    }

    /** The replica's clock maps, as {@code /openapi.json} describes them. */
    public JsonNode clocks() {
        return reads.read(Target.of("clocks"), JsonNode.class);
    }

    /** Every replica that any depot has met. Only a depot answers. */
    public FleetStatus fleet() {
        return reads.read(Target.of("fleet"), FleetStatus.class);
    }

    /** Takes a scrapped replica off every depot's {@link #fleet}. False if it was not there. Needs admin access. */
    public boolean retire(String name) {
        record Answer(boolean retired) {}
        return http.parse(http.delete(Target.of("fleet", name), Wait.NONE, null), Answer.class)
                .retired();
    }

    /**
     * Ends the replica's wait for writes that are gone, and says what it gave up. Needs admin access.
     *
     * @param force even if its salvage folder has intact writes that have not been printed
     */
    public JsonNode acceptLoss(boolean force) {
        return acceptLoss("force", force);
    }

    /** Likewise, without hearing from these absent members. A damaged replica, and parked writes, still wait for them. */
    public JsonNode acceptLoss(boolean force, List<String> without) {
        return without.isEmpty()
                ? acceptLoss(force)
                : acceptLoss(Target.of("accept-loss").with("force", force).with("without", String.join(",", without)));
    }

    /** Says that every salvaged line that is wanted has been {@linkplain #writeSalvaged saved}. Needs admin access. */
    public JsonNode finishImport() {
        return acceptLoss("salvage", "imported");
    }

    /** Gives up the salvaged lines that have not been saved, and those that were left for review. Needs admin access. */
    public JsonNode discardSalvage() {
        return acceptLoss("salvage", "discard");
    }

    /** Takes the writes that a train carries without signatures. Name only one that was not stolen. Needs admin access. */
    public JsonNode trust(String train) {
        return acceptLoss("trust", Objects.requireNonNull(train, "train"));
    }

    private JsonNode acceptLoss(String option, Object value) {
        return acceptLoss(Target.of("accept-loss").with(option, value));
    }

    private JsonNode acceptLoss(Target target) {
        return http.parse(http.post(target, Wait.NONE, "", null), JsonNode.class);
    }

    /**
     * Saves lines that {@code tideline salvage} printed, all or nothing, and returns a tag for each whose original the replica
     * lacks. No two may have the same field of a record. Needs admin access.
     */
    public List<Tag> writeSalvaged(List<String> lines) {
        var answer =
                http.post(Target.of("batch"), reads.condition().forWrite(), String.join("\n", lines), idempotencyKey);
        return http.parse(answer, Tags.class).tags();
    }

    @Override
    public void close() {
        http.close();
    }

    @Nullable
    IdempotencyKey idempotencyKey() {
        return idempotencyKey;
    }

    /** A call that reads before it writes makes other edits when it is repeated, so a key would not make that safe. */
    void requireNoKey(String call) {
        if (idempotencyKey != null) {
            throw new IllegalStateException(call + " cannot use an idempotency key. Write with Edit.ifUnchanged.");
        }
    }

    private Tideline waitingFor(String condition, Duration timeout) {
        String first = reads.condition().condition();
        if (first != null) {
            throw new IllegalStateException(
                    "This view already waits for " + first + ". Make the next from the client itself.");
        }
        return new Tideline(reads.under(reads.condition().until(condition, timeout)), idempotencyKey);
    }

    private Saved save(List<Edit> batch, Wait wait) {
        var answer = http.post(Target.of("batch"), wait, Json.linesOf(batch), idempotencyKey);
        List<Tag> tags = http.parse(answer, Tags.class).tags();
        return new Saved(tags, wait.wasMet(answer.status()), answer.isOutsideScope());
    }
}
