package tideline.files.catalog;

import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import tideline.files.content.CopyName;

/** Visits the copies in some groups, a few at a time, and holds only one group's names in memory. On the loop. */
public final class CopyScan {
    /** The copy is loaded, and stays so until {@code done} is run. */
    public interface Visitor {
        void visit(LocalCopy copy, Runnable done);
    }

    private final FileCatalog catalog;
    private final Predicate<CopyName> isWanted;
    private final int atOnce;
    private final Visitor visitor;

    private Iterator<Integer> groups = Collections.emptyIterator();
    private Iterator<CopyName> names = Collections.emptyIterator();
    private Runnable then = () -> {};
    private boolean isRunning;
    private boolean isListing;
    private int visits;

    public CopyScan(FileCatalog catalog, Predicate<CopyName> isWanted, int atOnce, Visitor visitor) {
        this.catalog = catalog;
        this.isWanted = isWanted;
        this.atOnce = atOnce;
        this.visitor = visitor;
    }

    public boolean isRunning() {
        return isRunning;
    }

    /** A group that cannot be listed is left out. */
    public void start(List<Integer> inGroups, Runnable whenOver) {
        isRunning = true;
        groups = inGroups.iterator();
        then = whenOver;
        advance();
    }

    private void advance() {
        while (visits < atOnce && !isListing) {
            if (names.hasNext()) {
                visit(names.next());
            } else if (groups.hasNext()) {
                listNextGroup();
            } else {
                if (visits == 0 && isRunning) {
                    isRunning = false;
                    then.run();
                }
                return;
            }
        }
    }

    private void listNextGroup() {
        isListing = true;
        catalog.list(groups.next(), listed -> {
            isListing = false;
            names = listed.orElse(List.of()).stream().filter(isWanted).toList().iterator();
            advance();
        });
    }

    private void visit(CopyName name) {
        visits++;
        catalog.load(name.id(), () -> {
            Runnable unpin = catalog.pin(name.id());
            Runnable done = () -> catalog.later(() -> {
                unpin.run();
                visits--;
                advance();
            });
            if (catalog.get(name.id()) instanceof LocalCopy copy && isWanted.test(copy.name())) {
                visitor.visit(copy, done);
            } else {
                done.run();
            }
        });
    }
}
