package tideline.sync.roster;

import java.util.List;
import java.util.Optional;
import tideline.sync.wire.Answer;
import tideline.sync.wire.Listing;
import tideline.sync.wire.Member;

/**
 * What a replica believes of the roster from one train, which may have been stolen. A train carries its neighbours'
 * entries and answers, but it retires nobody and does not speak for depots.
 */
public final class TrainsNews {
    /** More than a yard has trains. The rest add themselves when they reach a depot. */
    private static final int MOST_NEW_NAMES = 256;

    /** Far beyond any wall clock. An entry with the highest sequence could never be retired. */
    private static final long HIGHEST_SEQUENCE = Member.MOST / 2;

    private final Roster roster;
    private final String train;
    private int newNames;

    public TrainsNews(Roster roster, String train) {
        this.roster = roster;
        this.train = train;
    }

    public Optional<Listing> credible(Listing news) {
        Listing known = roster.listingOf(news.name());
        List<Member> disks = news.disks().stream()
                .filter(disk -> !disk.isDepot()
                        && (disk.sequence() <= HIGHEST_SEQUENCE || disk.sequence() <= known.sequence() + 1))
                .toList();
        boolean isOfAnother = !news.name().equals(train);
        if (disks.isEmpty()
                || (isOfAnother && known.current().stream().anyMatch(Member::isDepot))
                || (isOfAnother && !roster.knows(news.name()) && ++newNames > MOST_NEW_NAMES)) {
            return Optional.empty();
        }
        return Optional.of(new Listing(news.name(), disks, known.retiredAt()));
    }

    public List<Answer> credible(List<Answer> answers) {
        List<Long> depots = roster.depotNames().stream()
                .flatMap(name -> roster.disksOf(name).stream())
                .map(Member::disk)
                .toList();
        return answers.stream().filter(answer -> !depots.contains(answer.by())).toList();
    }
}
