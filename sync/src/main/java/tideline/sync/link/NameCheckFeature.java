package tideline.sync.link;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of a link by which a depot tells an empty disk which depots have yet to have their say about its name. */
interface NameCheckFeature extends LinkFeature {
    /** See {@link Session#unheardDepots}. */
    @Nullable
    List<String> unheardByPeer();
}
