package tideline.sync.receipts;

import java.util.ArrayList;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.commit.Receipt;
import tideline.sync.commit.ReceiptFile;
import tideline.sync.host.Environment;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.Session;

/**
 * Gives each of this replica's receipts to one linked peer, its <em>keeper</em>, which is a depot if any is linked. A
 * replica that is restoring, or that cannot read its own receipts, asks its peers for them. On the loop.
 */
public final class SharedReceipts {
    private static final int MOST_UNKEPT = 11_000;

    private final Environment env;
    private final ReturnedReceipts returned;

    /** Numbered in the order in which they were made. The oldest give way. */
    private final NavigableMap<Long, Receipt> unkept = new TreeMap<>();

    private final ReceiptExchange.Peers peers = new ReceiptExchange.Peers(new ArrayList<>(), new ArrayList<>());
    private long lastNumber;

    /** @param delivered the writes that depots had confirmed in earlier runs, and whose receipts went with them */
    public SharedReceipts(Environment env, ReceiptFile file, ClockMap delivered, BooleanSupplier isRestoring) {
        this.env = env;
        returned = new ReturnedReceipts(env, () -> file.hasUnread() || isRestoring.getAsBoolean());
        CausalContext held = env.causalContext(delivered);
        file.readKept().stream()
                .filter(receipt -> !held.covers(receipt.lastTag()))
                .forEach(this::add);
    }

    /** For a request that has been saved. */
    public void add(Receipt receipt) {
        unkept.put(++lastNumber, receipt);
        if (unkept.size() > MOST_UNKEPT) {
            unkept.pollFirstEntry();
        }
    }

    public ReturnedReceipts returned() {
        return returned;
    }

    public LinkFeature exchangeOn(Session session) {
        return new ReceiptExchange(env, peers, unkept, returned, session.link());
    }
}
