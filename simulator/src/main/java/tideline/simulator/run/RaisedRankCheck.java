package tideline.simulator.run;

import java.util.List;
import tideline.clock.Rank;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.Origin;
import tideline.record.Write;
import tideline.record.entry.RecordVersion;
import tideline.record.merge.RecordState;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.Violation;
import tideline.simulator.model.WriteSet;

/** A write outside a scope, or a copy of it, must outrank each of its causes that no other write has done away with. */
record RaisedRankCheck(Ledger ledger, WriteSet surviving) {
    void run() {
        ledger.outsideScopes().within(surviving).numbers().forEach(this::check);
    }

    private void check(int number) {
        Write blind = ledger.write(number);
        if ((blind.op() == Op.DELETE && blind.merge() == Merge.KEEP)
                || blind.key().collection().equals(Ledger.FORKED_COLLECTION)) {
            return;
        }
        WriteSet ofRecord = WriteSet.of(
                surviving.numbers().filter(other -> ledger.write(other).key().equals(blind.key())));
        List<Write> later = ofRecord.numbers()
                .filter(other -> other == number || ledger.pastOf(other).contains(number))
                .mapToObj(ledger::write)
                .toList();
        RecordState others = RecordState.EMPTY;
        Rank raised = blind.rank();
        for (Write other : ofRecord.numbers().mapToObj(ledger::write).toList()) {
            raised = standsFor(other, blind) ? raised.max(other.rank()) : raised;
            if (later.stream().noneMatch(original -> standsFor(other, original))) {
                others = others.merge(RecordState.of(other));
            }
        }

        for (RecordVersion version : others.survivors()) {
            Violation.unless(
                    raised.isAbove(version.rank()) || !ledger.pastOf(number).contains(ledger.numberOf(version.tag())),
                    "%s ranks at most %s, and follows %s at %s",
                    blind,
                    raised,
                    version.tag(),
                    version.rank());
        }
    }

    private boolean standsFor(Write write, Write original) {
        return write.equals(original)
                || (write.origin() instanceof Origin origin
                        ? origin.seed().equals(original.tag())
                        : isUnnamedCopy(write, original));
    }

    /** During an upgrade a copy is known only by its contents, which a client's delete or a removal may share. */
    private boolean isUnnamedCopy(Write write, Write original) {
        boolean isRemoval = write.fields().isEmpty() && !write.replaces().isEmpty();
        return write.op() == original.op()
                && write.merge() == original.merge()
                && write.fields().equals(original.fields())
                && !isRemoval
                && !ledger.isFromClient(write);
    }
}
