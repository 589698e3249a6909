package tideline.simulator.audit;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tideline.record.block.Dictionary;
import tideline.record.range.RangeSet;
import tideline.record.run.Run;
import tideline.simulator.model.Ledger;
import tideline.simulator.model.WriteSet;
import tideline.sync.slice.SliceCodec;

/** Reads the slices of one stream off the wire. Each may carry only writes that the train's scope has, and its cover lacks. */
public final class SliceAudit {
    private final Ledger ledger;
    private final RangeSet scope;
    private final Map<String, Dictionary> dictionaries;
    private final SliceCodec codec = new SliceCodec();
    private WriteSet covered;

    /** @param dictionaries all that have crossed any link, by their hashes */
    public SliceAudit(Ledger ledger, RangeSet scope, WriteSet covered, Map<String, Dictionary> dictionaries) {
        this.ledger = ledger;
        this.scope = scope;
        this.covered = covered;
        this.dictionaries = dictionaries;
    }

    public void check(List<byte[]> payload) {
        Run slice = codec.decode(payload, List.copyOf(dictionaries.values()));
        dictionaries.put(slice.dictionary().hash(), slice.dictionary());
        WriteSet sent = WriteSet.of(IntStream.range(0, slice.head().sections().size())
                .mapToObj(slice::rows)
                .flatMap(List::stream)
                .mapToInt(row -> ledger.numberOf(row.write())));
        ledger.requireWithin(sent, ledger.within(scope, sent), "a slice has writes outside the scope");
        ledger.requireWithin(sent.within(covered), WriteSet.EMPTY, "a slice has writes that the cover has");
        covered = covered.plus(ledger.writesOf(slice.stretch().ranges()));
    }
}
