package tideline.sync.idempotency;

import java.util.ArrayList;
import java.util.function.BooleanSupplier;
import tideline.clock.CausalContext;
import tideline.clock.ClockMap;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.host.Environment;
import tideline.sync.link.LinkFeature;
import tideline.sync.link.Session;
import tideline.sync.roster.OwnEntry;

/**
 * Gives each of this replica's idempotency records to its <em>keepers</em>, which are two linked depots, or else one train. A
 * replica that is restoring, or that cannot read its own idempotency records, asks its peers for them. So does one whose name has had
 * an earlier disk, in every run until its own idempotency records have replaced that disk's, since their keeper may not have been met.
 * On the loop.
 */
public final class SharedIdempotencyRecords {
    private final Environment env;
    private final OwnEntry entry;
    private final BooleanSupplier isRestoring;
    private final boolean mayLackEarlierDisks;
    private final CopySaver saver;
    private final IdempotencyRecordSearches searches;
    private final ReturnedIdempotencyRecords returned;
    private final RetryWindow window;
    private final OwnIdempotencyRecords own = new OwnIdempotencyRecords();
    private final IdempotencyRecordExchange.Peers peers =
            new IdempotencyRecordExchange.Peers(new ArrayList<>(), new ArrayList<>());

    /** @param delivered the writes that depots had confirmed in earlier runs */
    public SharedIdempotencyRecords(
            Environment env,
            IdempotencyRecordFile file,
            ClockMap delivered,
            OwnEntry entry,
            BooleanSupplier isRestoring) {
        this.env = env;
        this.entry = entry;
        this.isRestoring = isRestoring;
        mayLackEarlierDisks = !file.hasOnlyItsOwn();
        saver = new CopySaver(env);
        searches = new IdempotencyRecordSearches(env, saver, peers.depots());
        returned = new ReturnedIdempotencyRecords(env, saver, () -> file.hasUnread() || isRestoring.getAsBoolean());
        CausalContext held = env.causalContext(delivered);
        for (IdempotencyRecord idempotencyRecord : file.readKept()) {
            long number = own.add(idempotencyRecord);
            if (held.covers(idempotencyRecord.lastTag())) {
                own.noteDelivered(number);
            }
        }
        window = new RetryWindow(env, entry, file);
    }

    /** After anything that may have changed the disk's stage. */
    public void advance() {
        window.review();
    }

    public void onTimer() {
        window.save();
        boolean followsAnotherDisk = entry.entry().generation() > 1;
        if (isRestoring.getAsBoolean() || (followsAnotherDisk && mayLackEarlierDisks)) {
            returned.want();
        }
    }

    /** For a request that has been saved. */
    public void add(IdempotencyRecord idempotencyRecord) {
        own.add(idempotencyRecord);
    }

    public ReturnedIdempotencyRecords returned() {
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
        return new IdempotencyRecordExchange(env, peers, own, returned, saver, searches, session.link());
    }
}
