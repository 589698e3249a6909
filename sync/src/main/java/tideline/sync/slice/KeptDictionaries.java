package tideline.sync.slice;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import tideline.record.block.Dictionary;
import tideline.sync.wire.ScopeMessage.DictionariesHeld;

/** The dictionaries of the latest slices. They outlast the links, so that a train is not sent one after each tunnel. On the loop. */
public final class KeptDictionaries {
    private final SequencedMap<String, Dictionary> byHash = new LinkedHashMap<>();

    public DictionariesHeld describe() {
        return new DictionariesHeld(List.copyOf(byHash.keySet()));
    }

    List<Dictionary> all() {
        return List.copyOf(byHash.values());
    }

    void keep(Dictionary dictionary) {
        byHash.putLast(dictionary.hash(), dictionary);
        if (byHash.size() > DictionariesHeld.MOST) {
            byHash.pollFirstEntry();
        }
    }
}
