package tideline.files.keep;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.files.catalog.FileCatalog;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply.Outcome;

/** Finds the files of one group that another depot lacks, and offers them to it, a few at a time. On the loop. */
final class GroupRepair {
    private static final int AT_ONCE = 4;
    private static final int MOST_FAILURES = 4;

    /** Told of the progress. */
    interface Listener {
        /** Both depots have listed their files. */
        void onListed(long missingFiles);

        void onDelivered();

        /** @param difference between the two digests that needs no repair, or null if some file is still missing */
        void onEnd(@Nullable Long difference);
    }

    private final FileCatalog catalog;
    private final FileOffers offers;
    private final String depot;
    private final int group;
    private final Listener listener;
    private Iterator<FileId> missing = Collections.emptyIterator();
    private long difference;
    private int underWay;
    private int failures;

    GroupRepair(FileCatalog catalog, FileOffers offers, String depot, int group, Listener listener) {
        this.catalog = catalog;
        this.offers = offers;
        this.depot = depot;
        this.group = group;
        this.listener = listener;
    }

    /** This depot lists its own files last, so that it misses none that has arrived meanwhile. */
    void start() {
        offers.router().ask(FileAddress.of(depot), new FileQuestion.ListGroup(group), reply -> {
            if (GroupListings.fingerprintsIn(reply).orElse(null) instanceof long[] theirs) {
                catalog.list(
                        group, own -> own.ifPresentOrElse(names -> compare(names, theirs), () -> listener.onEnd(null)));
            } else {
                listener.onEnd(null);
            }
        });
    }

    private void compare(List<CopyName> own, long[] theirs) {
        List<FileId> lacked = new ArrayList<>();
        difference = -Arrays.stream(theirs).sum();
        GroupListings.keptAmong(own).forEach(id -> {
            long fingerprint = id.fingerprint();
            if (Arrays.binarySearch(theirs, fingerprint) < 0) {
                lacked.add(id);
            } else {
                difference += fingerprint;
            }
        });
        listener.onListed(lacked.size());
        // A few files that the depot cannot take must not hold up the same others each time.
        Collections.rotate(lacked, offers.env().host().random().nextInt(lacked.size() + 1));
        missing = lacked.iterator();
        advance();
    }

    private void advance() {
        while (underWay < AT_ONCE && failures < MOST_FAILURES && missing.hasNext()) {
            FileId id = missing.next();
            underWay++;
            offers.offer(depot, id, outcome -> onAnswer(id, outcome));
        }
        if (underWay == 0) {
            listener.onEnd(failures == 0 ? Long.valueOf(difference) : null);
        }
    }

    private void onAnswer(FileId id, Outcome outcome) {
        underWay--;
        difference += outcome == Outcome.RECLAIMED ? id.fingerprint() : 0;
        if (outcome.isKept()) {
            listener.onDelivered();
        } else {
            failures++;
        }
        advance();
    }
}
