package tideline.sync.receipts;

import java.util.ArrayList;
import java.util.function.BooleanSupplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.commit.Receipt;
import tideline.sync.commit.ReceiptFile;
import tideline.sync.host.Environment;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.Session;
import tideline.sync.roster.OwnEntry;

/**
 * Gives each of this replica's receipts to its <em>keepers</em>, which are two linked depots, or else one train. A
 * replica that is restoring, or that cannot read its own receipts, asks its peers for them. So does one whose name has had
 * an earlier disk, in every run until its own receipts have replaced that disk's, since their keeper may not have been met.
 * On the loop.
 */
public final class SharedReceipts {
    private final Environment env;
    private final OwnEntry entry;
    private final BooleanSupplier isRestoring;
    private final boolean mayLackEarlierDisks;
    private final CopySaver saver;
    private final ReceiptSearches searches;
    private final ReturnedReceipts returned;
    private final RetryWindow window;
    private final OwnReceipts own = new OwnReceipts();
    private final ReceiptExchange.Peers peers = new ReceiptExchange.Peers(new ArrayList<>(), new ArrayList<>());

    /** @param delivered the writes that depots had confirmed in earlier runs */
    public SharedReceipts(
            Environment env, ReceiptFile file, ClockMap delivered, OwnEntry entry, BooleanSupplier isRestoring) {
        this.env = env;
        this.entry = entry;
        this.isRestoring = isRestoring;
        mayLackEarlierDisks = !file.hasOnlyItsOwn();
        saver = new CopySaver(env);
        searches = new ReceiptSearches(env, saver, peers.depots());
        returned = new ReturnedReceipts(env, saver, () -> file.hasUnread() || isRestoring.getAsBoolean());
        CausalContext held = env.causalContext(delivered);
        for (Receipt receipt : file.readKept()) {
            long number = own.add(receipt);
            if (held.covers(receipt.lastTag())) {
                own.noteDelivered(number);
            }
        }
        window = new RetryWindow(env, entry, file);
    }

    /** After anything that may have changed the disk's stage. */
    public void settle() {
        window.review();
    }

    public void tick() {
        window.save();
        boolean followsAnotherDisk = entry.entry().generation() > 1;
        if (isRestoring.getAsBoolean() || (followsAnotherDisk && mayLackEarlierDisks)) {
            returned.want();
        }
    }

    /** For a request that has been saved. */
    public void add(Receipt receipt) {
        own.add(receipt);
    }

    public ReturnedReceipts returned() {
        return returned;
    }

    public RetryWindow window() {
        return window;
    }

    public LinkFeature exchangeOn(Session session) {
        if (isRestoring.getAsBoolean()) {
            // Those of an old disk would push the keeper's newer copies out.
            own.forgetDelivered();
        }
        return new ReceiptExchange(env, peers, own, returned, saver, searches, session.link());
    }
}
