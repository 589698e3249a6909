package tideline.sync.refill;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import tideline.clock.CausalContext;
import tideline.clock.Tag;
import tideline.clock.TickSet;
import tideline.record.Edit;
import tideline.record.Replaced;
import tideline.record.Salvaged;
import tideline.record.origin.CopiedRun;
import tideline.record.origin.SalvagedCopies;
import tideline.sync.commit.CopyNotes;
import tideline.sync.custody.ParkedParcels;
import tideline.sync.host.Environment;
import tideline.sync.model.ForeignSalvageException;
import tideline.sync.model.ParkedOriginalsException;

/**
 * Adds the copies that {@code accept-loss} has made, on any replica, to what an import's own notes say. A reissued write gets no
 * second copy, and an edit that replaces it replaces its copy too. Only the replica that has given a write up may copy it,
 * since that one has heard from all its possible holders, and knows of its own earlier imports. On the commit lane.
 */
public record NotesWithReissues(
        CopyNotes notes, Environment env, ParkedParcels parked, CopyFinder copies, SetAsideLogs setAside)
        implements CopyNotes {
    @Override
    public List<Edit> leftToCopy(List<Edit> edits, CausalContext logged) {
        TickSet named = namedBy(edits);
        TickSet unlogged = parked.writes().minus(logged);
        CausalContext saved = logged.copy();
        saved.add(unlogged.lastTags());
        List<CopiedRun> runs = copies.runsOf(named, saved).stream()
                .filter(run -> named.contains(run.first()))
                .toList();
        if (runs.stream().anyMatch(run -> !logged.covers(run.clock(), run.length()))
                || named.within(unlogged).spans().stream()
                        .anyMatch(span -> env.outbox().mayBeWrittenBy(env.name(), span.clock()))) {
            throw new ParkedOriginalsException();
        }
        TickSet reissued = copies.withValuesCopied(runs, logged);
        List<Edit> left = SalvagedCopies.without(notes.leftToCopy(edits, logged), reissued::contains);
        List<Tag> originals = left.stream()
                .map(edit -> Objects.requireNonNull(edit.salvaged()).tag())
                .filter(tag -> !tag.equals(Salvaged.NO_ORIGINAL) && !logged.covers(tag) && !reissued.contains(tag))
                .toList();
        if (!originals.stream().allMatch(setAside.abandonedWrites())) {
            throw new ForeignSalvageException();
        }
        if (originals.stream().anyMatch(unlogged::contains)) {
            throw new ParkedOriginalsException();
        }
        return left.stream()
                .map(edit -> SalvagedCopies.alsoReplacingCopies(edit, runs))
                .toList();
    }

    @Override
    public void note(List<Edit> edits, CausalContext held, Tag lastCopy) {
        notes.note(edits, held, lastCopy);
    }

    @Override
    public boolean withdraw(long clock) {
        return notes.withdraw(clock);
    }

    /** The originals and what they replace, each with the earlier writes of its clock. */
    private static TickSet namedBy(List<Edit> edits) {
        List<Tag> tags = new ArrayList<>();
        for (Edit edit : edits) {
            Salvaged original = Objects.requireNonNull(edit.salvaged());
            tags.add(original.tag());
            original.replaces().stream().map(Replaced::tag).forEach(tags::add);
        }
        var named = new TickSet();
        tags.stream()
                .filter(tag -> !tag.equals(Salvaged.NO_ORIGINAL))
                .forEach(tag -> named.add(tag.clock(), 1, tag.tick()));
        return named;
    }
}
