package tideline.sync.link;

/** Starts a feature on each link that comes up. The feature may send nothing before its first {@link LinkFeature#pump}. */
public interface LinkFeatureFactory {
    LinkFeature start(Session session);
}
