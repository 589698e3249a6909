package tideline.client;

import java.util.List;

/**
 * Writes that are durable on the replica that took them.
 *
 * @param tags one for each edit, in order
 * @param onPeer whether a second replica was waited for and has them too
 * @param outsideScope whether some were to records that this scoped train does not hold, and so will not show
 */
public record Saved(List<Tag> tags, boolean onPeer, boolean outsideScope) {
    public Saved(List<Tag> tags, boolean onPeer) {
        this(tags, onPeer, false);
    }

    /** A replica that shows this write shows the whole batch. */
    public Tag last() {
        return tags.get(tags.size() - 1);
    }
}
