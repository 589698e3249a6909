package tideline.files.keep;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;
import tideline.files.catalog.FileCatalog;
import tideline.files.catalog.FileTally.Summary;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion;

/**
 * What this depot knows of one process of another, which should keep some of the same groups. A file that arrives here is
 * offered to it at once. The two also compare a digest of each group now and then, and list only the groups that differ.
 * That finds whatever it missed while it was away, or lost with its disk or in a revert. On the loop.
 */
final class PeerKeeper {
    private static final long FIRST_RETRY_MILLIS = 500;
    private static final long COMPARE_EVERY_MILLIS = 60_000;
    private static final int MOST_ARRIVALS = 512;
    private static final int ARRIVALS_AT_ONCE = 16;
    private static final int REPAIRS_AT_ONCE = 4;

    private final FileEnvironment env;
    private final FileCatalog catalog;
    private final FileOffers offers;
    private final String name;
    private final long instance;

    /** Of each group that it may not hold in full, how many files it may lack. */
    private final Map<Integer, Long> lacking = new HashMap<>();

    /** Differences between the digests that need no repair: files that it has reclaimed, or that only it holds. */
    private final Map<Integer, Long> explained = new HashMap<>();

    /** The files that it has yet to answer for, with the times at which they arrived here. */
    private final Map<FileId, Long> arrivals = new LinkedHashMap<>();

    private final Queue<FileId> toOffer = new ArrayDeque<>();
    private final List<Integer> toRepair = new ArrayList<>();
    private boolean isCompared;
    private boolean isAsking;
    private boolean isClosed;
    private int repairs;
    private int repairFailures;
    private long dueMillis;
    private long retryMillis = FIRST_RETRY_MILLIS;

    PeerKeeper(FileEnvironment env, FileCatalog catalog, FileOffers offers, String name, long instance) {
        this.env = env;
        this.catalog = catalog;
        this.offers = offers;
        this.name = name;
        this.instance = instance;
        dueMillis = env.nowMillis();
    }

    long instance() {
        return instance;
    }

    void close() {
        isClosed = true;
    }

    /** How many of this depot's files of the group it may lack, apart from those that have just arrived. */
    long lackingIn(int group) {
        long held = catalog.tally().summaryOf(group).count();
        return isCompared ? Math.min(held, lacking.getOrDefault(group, 0L)) : held;
    }

    Map<FileId, Long> arrivals() {
        return arrivals;
    }

    int repairs() {
        return repairs;
    }

    void onArrival(FileId id) {
        if (arrivals.size() == MOST_ARRIVALS) {
            noteLacking(id.group());
        } else if (arrivals.putIfAbsent(id, env.nowMillis()) == null) {
            toOffer.add(id);
            offerArrivals();
        }
    }

    void noteLacking(int group) {
        lacking.merge(group, 1L, Long::sum);
        explained.remove(group);
        dueMillis = Math.min(dueMillis, env.nowMillis() + retryMillis);
    }

    /** A file that it has reclaimed may be wanted again. */
    void reconsider(int group) {
        if (explained.containsKey(group)) {
            noteLacking(group);
        }
    }

    boolean isDue() {
        return !isAsking && repairs == 0 && toRepair.isEmpty() && env.nowMillis() >= dueMillis;
    }

    /** @param groups those that this depot has files of, and that the other should keep */
    void compare(List<Integer> groups) {
        if (groups.isEmpty()) {
            onSummaries(groups, List.of());
            return;
        }
        isAsking = true;
        offers.router().ask(FileAddress.of(name), new FileQuestion.Summarise(groups), reply -> {
            isAsking = false;
            isCompared = false;
            GroupListings.summariesIn(reply, groups.size())
                    .ifPresentOrElse(theirs -> onSummaries(groups, theirs), this::retryLater);
        });
    }

    /** Returns whether it had a group to repair. */
    boolean startRepair(Runnable then) {
        if (isClosed || toRepair.isEmpty() || repairs == REPAIRS_AT_ONCE) {
            return false;
        }
        int group = toRepair.remove(/* index */ env.host().random().nextInt(toRepair.size()));
        repairs++;
        new GroupRepair(catalog, offers, name, group, new Progress(group, then)).start();
        return true;
    }

    private void onSummaries(List<Integer> groups, List<Summary> theirs) {
        isCompared = true;
        for (int i = 0; i < groups.size(); i++) {
            int group = groups.get(i);
            Summary own = catalog.tally().summaryOf(group);
            long difference = own.digest() - theirs.get(i).digest();
            if (difference == 0 || difference == explained.getOrDefault(group, 0L)) {
                explained.compute(group, (_, _) -> difference == 0 ? null : Long.valueOf(difference));
                lacking.remove(group);
            } else {
                explained.remove(group);
                lacking.put(group, Math.max(1, own.count() - theirs.get(i).count()));
                toRepair.add(group);
            }
        }
        repairFailures = 0;
        endRoundIfOver();
    }

    private void endRoundIfOver() {
        if (repairs > 0 || !toRepair.isEmpty()) {
            return;
        }
        lacking.keySet().removeIf(group -> lackingIn(group) == 0);
        if (lacking.isEmpty()) {
            retryMillis = FIRST_RETRY_MILLIS;
            dueMillis = env.nowMillis() + COMPARE_EVERY_MILLIS;
        } else {
            retryLater();
        }
    }

    private void retryLater() {
        dueMillis = env.nowMillis() + retryMillis;
        retryMillis = Math.min(2 * retryMillis, COMPARE_EVERY_MILLIS);
    }

    private void offerArrivals() {
        while (!isClosed
                && arrivals.size() - toOffer.size() < ARRIVALS_AT_ONCE
                && toOffer.poll() instanceof FileId id) {
            offers.offer(name, id, outcome -> {
                arrivals.remove(id);
                if (!outcome.isKept()) {
                    noteLacking(id.group());
                }
                offerArrivals();
            });
        }
    }

    private final class Progress implements GroupRepair.Listener {
        private final int group;
        private final Runnable then;

        Progress(int group, Runnable then) {
            this.group = group;
            this.then = then;
        }

        @Override
        public void onListed(long missingFiles) {
            lacking.put(group, missingFiles);
        }

        @Override
        public void onDelivered() {
            lacking.computeIfPresent(group, (_, files) -> files - 1);
        }

        @Override
        public void onEnd(@Nullable Long difference) {
            repairs--;
            if (difference == null && ++repairFailures >= REPAIRS_AT_ONCE) {
                // It is full, or out of reach.
                toRepair.clear();
            } else if (difference != null && difference != 0 && lackingIn(group) == 0) {
                explained.put(group, difference);
            }
            endRoundIfOver();
            then.run();
        }
    }
}
