package tideline.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tideline.clock.CausalContext;
import tideline.clock.Lineage;
import tideline.clock.Tag;
import tideline.clock.WallTime;
import tideline.record.Edit;
import tideline.record.Write;
import tideline.record.origin.UpdateExpander;
import tideline.record.origin.WritePreparer;
import tideline.record.update.UpdatedFields;
import tideline.simulator.audit.ReadAudit;
import tideline.simulator.model.Milestone;
import tideline.simulator.model.StoreContents;
import tideline.simulator.model.Violation;
import tideline.simulator.store.StampAudit;
import tideline.store.api.Draft;
import tideline.store.api.Store;
import tideline.store.api.View;

/** A shipped draft, whose writes must do what the edits would have done at the moment that it was made. */
final class CheckedDraft implements Draft {
    private final Supplier<StoreContents> shown;
    private final Fleet fleet;
    private final StampAudit stampAudit;
    private final String writer;
    private final StoreContents seen;
    private final List<Edit> edits = new ArrayList<>();
    private final Draft draft;

    CheckedDraft(
            Store store,
            Lineage lineage,
            Supplier<StoreContents> shown,
            Fleet fleet,
            StampAudit stampAudit,
            Function<View, List<Edit>> choose,
            String writer,
            long clock) {
        this.shown = shown;
        this.fleet = fleet;
        this.stampAudit = stampAudit;
        this.writer = writer;
        seen = shown.get();
        draft = store.draft(
                view -> {
                    List<Edit> asked = choose.apply(view);
                    edits.addAll(new UpdateExpander(UpdatedFields.all(), seen::stateOf)
                            .expandForDraft(
                                    asked, clock, new CausalContext(lineage, view.applied()), view.highestStamp()));
                    return asked;
                },
                writer,
                clock);
    }

    @Override
    public @Nullable Finished finish(Tag first, WallTime now, Predicate<View> isStillRight) {
        StoreContents before = shown.get();
        before.writes()
                .minus(seen.writes())
                .numbers()
                .mapToObj(fleet.ledger()::write)
                .forEach(since -> Violation.unless(
                        since.tag().clock() != first.clock()
                                || edits.stream().noneMatch(edit -> edit.key().equals(since.key())),
                        "%s overtook a draft for its record",
                        since));
        Finished finished = draft.finish(first, now, isStillRight);
        if (finished == null) {
            return null;
        }
        List<Write> writes = finished.blocks().stream()
                .flatMap(block -> block.writes().stream())
                .toList();
        List<Edit> copies = new ArrayList<>();
        for (int i = 0; i < edits.size(); i++) {
            while (first.tick() + copies.size() <= finished.tags().get(i).tick()) {
                copies.add(edits.get(i));
            }
        }
        List<Write> wanted =
                new WritePreparer(seen::stateOf).prepare(copies, first, stampAudit.check(writes, before, now));
        ReadAudit.requireSameEffect(writes, wanted, seen);
        ReadAudit.requireSameEffect(writes, wanted, before);
        fleet.ledger().propose(writes, writer, before.writes());
        fleet.ledger().notePassed(writes, before.writes().minus(seen.writes()));
        fleet.milestones().countIf(!before.writes().equals(seen.writes()), Milestone.WRITES_PASSED_A_DRAFT);
        fleet.milestones().countIf(writes.size() > edits.size(), Milestone.DRAFT_CAME_IN_SHARES);
        return finished;
    }

    @Override
    public void show() {
        draft.show();
    }

    @Override
    public void close() {
        draft.close();
    }
}
