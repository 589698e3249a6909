package tideline.server.api.records;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tideline.base.budget.LimitExceededException;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Precondition;
import tideline.record.UnreadRecordException;
import tideline.record.origin.TooMuchToReplaceException;
import tideline.record.update.WrongTypeException;
import tideline.server.api.admin.Metrics;
import tideline.server.api.auth.Tokens.Access;
import tideline.server.api.call.BlockingReplica;
import tideline.server.api.call.Call;
import tideline.server.api.call.Knowledge;
import tideline.server.api.json.InputChecks;
import tideline.server.api.json.JsonInput;
import tideline.server.api.json.JsonOutput;
import tideline.server.api.records.RepeatedWrites.Commit;
import tideline.server.api.rules.CollectionRules;
import tideline.server.api.rules.EntryPlaces;
import tideline.server.api.rules.RefusedEdit;
import tideline.server.api.rules.RuledWrites;
import tideline.server.http.Problem;
import tideline.server.http.Response;
import tideline.store.api.StoreDamagedException;
import tideline.sync.model.BlindConditionException;
import tideline.sync.model.BlindOutsideScopeException;
import tideline.sync.model.ForeignSalvageException;
import tideline.sync.model.ParkedOriginalsException;
import tideline.sync.model.RevertedException;
import tideline.sync.model.WriteOutcome;

/** The calls that change records. Each checks all of its input before it saves any. */
public final class RecordWrites {
    private interface Check {
        void run() throws IOException;
    }

    private final BlockingReplica replica;
    private final Lineage lineage;
    private final PreconditionCost preconditions;
    private final NamedWrites named;
    private final PutsWhileRestoring ownPuts;
    private final Metrics metrics;
    private final RepeatedWrites repeats;
    private final WriteRights rights;
    private final ReferenceRights references;
    private final RuledWrites ruled;

    public RecordWrites(
            BlockingReplica replica,
            RepeatedWrites repeats,
            WriteRights rights,
            ReferenceRights references,
            RuledWrites ruled,
            PreconditionCost preconditions,
            NamedWrites named,
            PutsWhileRestoring ownPuts,
            Metrics metrics) {
        this.ownPuts = ownPuts;
        this.replica = replica;
        this.repeats = repeats;
        this.rights = rights;
        this.references = references;
        this.ruled = ruled;
        this.lineage = replica.storage().lineage();
        this.preconditions = preconditions;
        this.named = named;
        this.metrics = metrics;
    }

    public Response one(Op op, Call call) throws IOException {
        Key key = call.writableKey();
        Merge merge = InputChecks.merge(call.parameter("merge"));
        List<Tag> resolves = call.resolves();
        Precondition precondition = call.precondition();
        List<Field> fields = op == Op.DELETE ? List.of() : BodyParser.forOp(op, fields(call));
        BodyParser.requirePlain(op, fields);
        if (op == Op.PATCH) {
            refuseNestedMergePatch(fields, call);
        }
        return one(
                InputChecks.replacing(new Edit(op, merge, key, fields, resolves, precondition), call.replaces()), call);
    }

    public Response update(Call call) throws IOException {
        Key key = call.writableKey();
        Merge merge = InputChecks.merge(call.parameter("merge"));
        List<Tag> resolves = call.resolves();
        Precondition precondition = call.precondition();
        List<Field> fields = new UpdateParser(call.scope()::noteUpdate).fields(key, fields(call), merge);
        return one(new Edit(Op.PATCH, merge, key, fields, resolves, precondition), call);
    }

    public Response one(Edit edit, Call call) throws IOException {
        return inPlaceOf(edit, edit, call, _ -> {});
    }

    /**
     * @param asked stands for the edit in telling whether a request with the same key is a copy
     * @param more the answer's members beside the tag
     */
    public Response inPlaceOf(Edit asked, Edit edit, Call call, JsonOutput.Content more) throws IOException {
        return inPlaceOf(asked, List.of(edit), call, more);
    }

    /** The same for several edits. The answer has the tag of the last. */
    public Response inPlaceOf(Edit asked, List<Edit> edits, Call call, JsonOutput.Content more) throws IOException {
        Duration peerTimeout = peerTimeout(call);
        Tag tag = save(List.of(asked), edits, call).getLast();
        return JsonOutput.object(statusAfterWaiting(tag, peerTimeout, call), json -> {
            json.writeStringField("tag", lineage.format(tag));
            more.writeTo(json);
        });
    }

    /** For the first parts of a request that is too large for one commit. A copy of the request saves them again. */
    public void saveAhead(List<Edit> edits, Call call) throws IOException {
        rights.require(edits, call);
        commit(signed(edits, call), _ -> null, call);
    }

    /** Spares a client the sending of a large body that is outside the scope, or whose condition has already failed. */
    public void refuseEarly(Edit edit, Call call) throws IOException {
        repeats.checkMarkEarly(call.request());
        repeats.checkWindowEarly(call);
        if (!repeats.mayBeCopy(call.request())) {
            requireUploadInScope(edit, call);
        }
        if (isConditional(edit)
                && call.scope().holdings().knowledgeOf(edit.key()) == Knowledge.HELD
                && !preconditions.holdsNow(edit, call.request())
                // A copy of a saved request fails its own condition, and only its bytes show that it is a copy.
                && !repeats.mayBeCopy(call.request())) {
            throw preconditionFailed(edit);
        }
    }

    /** For the reference to a file that the request has brought. The caller answers, and waits for a peer if the call asks. */
    public Tag saveUpload(Edit edit, Call call) throws IOException {
        List<Edit> edits = List.of(edit);
        return save(edits, edits, call, () -> {
                    requireUploadInScope(edit, call);
                    references.noteUpload(edit);
                })
                .getFirst();
    }

    /** Whether an earlier request may have had this one's key. */
    public boolean mayBeCopy(Call call) {
        return repeats.mayBeCopy(call.request());
    }

    /** For an upload whose bytes could not be stored. It gets its first tag if it is a copy of a saved one, and else the refusal. */
    public Tag findUpload(Edit edit, Call call, Problem refusal) throws IOException {
        List<Edit> edits = List.of(edit);
        return save(edits, edits, call, () -> {
                    throw refusal;
                })
                .getFirst();
    }

    public Response batch(Call call) throws IOException {
        Merge merge = InputChecks.merge(call.parameter("merge"));
        Duration peerTimeout = peerTimeout(call);
        List<Tag> tags = saveBatch(merge, call);
        int status = tags.isEmpty() ? 200 : statusAfterWaiting(tags.getLast(), peerTimeout, call);
        // These wait for however long the client takes to read them, outside any budget, so they are packed.
        long clock = tags.isEmpty() ? 0 : tags.getFirst().clock();
        long[] ticks = tags.stream().mapToLong(Tag::tick).toArray();
        return JsonOutput.object(status, json -> {
            json.writeArrayFieldStart("tags");
            for (long tick : ticks) {
                json.writeString(lineage.format(new Tag(clock, tick)));
            }
            json.writeEndArray();
        });
    }

    private static void requireUploadInScope(Edit edit, Call call) {
        call.scope().require(edit.key(), "It takes files only for its own records. Send this to a depot.");
    }

    private List<Tag> saveBatch(Merge merge, Call call) throws IOException {
        var places = new BatchPlaces();
        List<Edit> edits = admitted(
                BatchParser.parse(
                        call.request().body(BatchParser.MAX_BYTES, BatchParser.TOO_LARGE),
                        merge,
                        new UpdateParser(call.scope()::noteUpdate),
                        places),
                call);
        return save(
                edits,
                edits,
                call,
                () -> references.require(edits, call),
                refused -> places.blame(refused.place(), refused.problem()));
    }

    /** Salvaged lines choose their own stamps, and each batch of them adds a clock to the fleet's lineage. */
    private List<Edit> admitted(List<Edit> batch, Call call) {
        if (!isSalvaged(batch)) {
            return batch;
        }
        call.authorisation().raiseTo(Access.ADMIN);
        var held = new CausalContext(lineage, replica.storage().store().applied());
        for (Edit edit : batch) {
            if (!Objects.requireNonNull(edit.salvaged()).after().stream().allMatch(held::covers)) {
                throw new Problem(
                        409,
                        "Nothing was saved, because a salvaged line replaces values of "
                                + Problem.quote(edit.key().collection() + "/"
                                        + edit.key().id())
                                + " that this replica has yet to receive. Let it catch up, or use the replica that printed it.");
            }
        }
        // A train's salvage has the depots' changes to users too. It may not copy those, and need not once they are
        // back.
        return batch.stream()
                .filter(edit -> !edit.key().collection().equals(Key.USERS)
                        || !held.covers(Objects.requireNonNull(edit.salvaged()).tag()))
                .toList();
    }

    private static boolean isSalvaged(List<Edit> edits) {
        return !edits.isEmpty() && edits.getFirst().salvaged() != null;
    }

    private static List<Field> fields(Call call) throws IOException {
        byte[] body = call.request().body(BodyParser.MAX_BODY_BYTES, BodyParser.BODY_TOO_LARGE);
        return BodyParser.onlyObject(new JsonInput(body), BodyParser::fields);
    }

    /** RFC 7396 merges objects at every depth, and a patch here replaces a field whole. They agree on all else. */
    private static void refuseNestedMergePatch(List<Field> fields, Call call) {
        if (call.request().header("Content-Type") instanceof String type
                && type.toLowerCase(Locale.ROOT).startsWith("application/merge-patch+json")
                && fields.stream().anyMatch(field -> field.json() instanceof byte[] json && json[0] == '{')) {
            throw new Problem(
                    415,
                    "A patch replaces a nested object whole, where application/merge-patch+json would merge into it."
                            + " Send the whole object as application/json, or make its members fields of the record.");
        }
    }

    private List<Tag> save(List<Edit> asked, List<Edit> edits, Call call) throws IOException {
        return save(asked, edits, call, () -> references.require(edits, call));
    }

    private List<Tag> save(List<Edit> asked, List<Edit> edits, Call call, Check ofReferences) throws IOException {
        return save(asked, edits, call, ofReferences, RefusedEdit::problem);
    }

    /** @param ofReferences is left out for a copy of a request, whose references may since have been replaced */
    private List<Tag> save(
            List<Edit> asked, List<Edit> edits, Call call, Check ofReferences, Function<RefusedEdit, Problem> wording)
            throws IOException {
        if (edits.isEmpty()) {
            return List.of();
        }
        rights.require(edits, call);
        List<Tag> tags = repeats.saveOnce(call, signed(asked, call), identity -> {
            ofReferences.run();
            try {
                return commit(signed(edits, call), identity, call);
            } catch (RefusedEdit refused) {
                throw wording.apply(refused);
            }
        });
        call.scope().noteSaved(edits);
        return tags;
    }

    /** A salvaged line keeps the user of its original. */
    private static List<Edit> signed(List<Edit> edits, Call call) {
        String user = call.authorisation().caller().user();
        return user == null || isSalvaged(edits)
                ? edits
                : edits.stream().map(edit -> edit.withAuthor(user)).toList();
    }

    private Commit commit(List<Edit> edits, Function<EntryPlaces, @Nullable String> identity, Call call)
            throws IOException {
        preconditions.admit(edits, call.request());
        rights.requireStill(edits, call);
        Map<String, CollectionRules> rules = ruled.rulesFor(edits);
        // Only now, since the copy of a request that was saved under an earlier scope must get its first answer.
        new RecordNeeds(replica, named).require(edits, rules, call);
        long spell = ownPuts.spell();
        long start = System.nanoTime();
        RuledWrites.Result result = ruled.write(edits, rules, identity, call);
        preconditions.release(call.request());
        return switch (result.outcome()) {
            case WriteOutcome.Saved(var tags) -> {
                metrics.countSaved(isSalvaged(edits) ? tags.size() : edits.size(), System.nanoTime() - start);
                if (!isSalvaged(edits)) {
                    ownPuts.add(spell, edits, tags);
                }
                yield new Commit(tags, result.entries());
            }
            case WriteOutcome.DiskFull() ->
                throw new Problem(507, "The disk is full, and nothing was saved. Free some space, and send it again.");
            case WriteOutcome.PreconditionFailed(int index) -> throw preconditionFailed(edits.get(index));
            case WriteOutcome.Failed(TooMuchToReplaceException _) ->
                throw new Problem(
                        413,
                        "Nothing was saved, because this replaces more values, or cancels more totals of counters and members of sets,"
                                + " than it can list. Send fewer writes or fields at a time, or use a replica with a larger heap."
                                + " For plain values, merge=latest lists nothing. (The limit is the heap's share 'REPLACED'.)");
            case WriteOutcome.Failed(WrongTypeException wrong) ->
                throw new Problem(
                        409,
                        "Nothing was saved, because the field %s of %s is not %s. Set it to one first."
                                .formatted(
                                        Problem.quote(wrong.field()),
                                        Problem.quote(wrong.key().collection() + "/"
                                                + wrong.key().id()),
                                        wrong.getMessage()));
            case WriteOutcome.Failed(LimitExceededException tooLarge) -> throw tooLarge;
            case WriteOutcome.Failed(BlindConditionException _) ->
                throw Problem.unavailable(
                        "Nothing was saved, because this replica is being refilled after damage, and cannot check a condition until that is over. Try again, or try another replica.");
            case WriteOutcome.Failed(UnreadRecordException _) ->
                throw Problem.unavailable(
                        "Nothing was saved, because this replica is being refilled after damage, and cannot tell which values to replace until that is over. Try again, or try another replica.");
            case WriteOutcome.Failed(BlindOutsideScopeException _) ->
                throw Problem.unavailable(
                        "Nothing was saved, because this train is being refilled, and until that is over a write outside its"
                                + " scope would replace values that it has never seen. Try again, or use merge=latest or a depot.");
            case WriteOutcome.Failed(RevertedException _) ->
                throw new Problem(
                        500,
                        "This replica's virtual machine has gone back to a state from while this request was under way."
                                + " The write was not saved now, but may have been then. Read the record once the replica is current.");
            case WriteOutcome.Failed(ParkedOriginalsException _) ->
                throw new Problem(
                        409,
                        "Nothing was saved, because these lines depend on writes that are still parked here."
                                + " Run 'tideline accept-loss', with --force if you have run it already, and import"
                                + " them again once it has finished.");
            case WriteOutcome.Failed(ForeignSalvageException _) ->
                throw new Problem(
                        409,
                        "Nothing was saved, because these writes could be saved twice. Import them on the replica whose"
                                + " salvage/ they were printed from, once 'tideline accept-loss' has finished there.");
            case WriteOutcome.Failed(StoreDamagedException _) ->
                throw Problem.unavailable("Nothing was saved, because this needs a part of the store that is damaged."
                        + " Try again, or try another replica. A write with merge=latest and no condition reads nothing,"
                        + " unless its collection has counters or sets, or some wall clock has been far ahead.");
            case WriteOutcome.Failed(UncheckedIOException failure)
            when isSalvaged(edits) ->
                throw Problem.unavailable("Nothing was saved, because the disk has failed: " + failure.getMessage());
            case WriteOutcome.Failed(var cause) -> throw new IllegalStateException("nothing was saved", cause);
        };
    }

    private static boolean isConditional(Edit edit) {
        return !(edit.precondition() instanceof Precondition.None);
    }

    private static Problem preconditionFailed(Edit edit) {
        String record = Problem.quote(edit.key().collection() + "/" + edit.key().id());
        String reason = edit.precondition() instanceof Precondition.Absent ? " exists" : " has changed or is not there";
        return new Problem(412, "Nothing was saved, because " + record + reason + ". Read it, and decide again.");
    }

    /** How long to wait for a peer, or null for not at all. */
    public static @Nullable Duration peerTimeout(Call call) {
        String condition = call.waitFor();
        Duration timeout = call.timeout();
        if (condition != null && !condition.equals("peer")) {
            throw Problem.badRequest("A write can only wait_for=peer, not for " + Problem.quote(condition) + ".");
        }
        return condition == null ? null : timeout;
    }

    /** The write is saved whether or not a peer has it in time, so that is no error. */
    private int statusAfterWaiting(Tag tag, @Nullable Duration peerTimeout, Call call) throws IOException {
        if (peerTimeout == null) {
            return 200;
        }
        // In a tunnel this takes the whole time-out, and other writes must not wait for the memory meanwhile.
        call.request().releaseBody();
        return replica.awaitOnPeer(tag, peerTimeout, call.request()) ? 200 : 202;
    }
}
