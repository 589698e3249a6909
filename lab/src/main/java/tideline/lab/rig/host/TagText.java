package tideline.lab.rig.host;

/** Takes apart a tag's text, {@code writer:clock:tick}, as a client without the lineage must. */
final class TagText {
    private TagText() {}

    static String clockOf(String tag) {
        return tag.substring(0, tag.lastIndexOf(':'));
    }

    static long tickOf(String tag) {
        return Long.parseLong(tag.substring(tag.lastIndexOf(':') + 1));
    }
}
