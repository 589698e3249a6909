package tideline.record.merge;

/**
 * One field of a {@link Version}.
 *
 * @param name none for the claim that the record exists, which a write makes only if it sets no value
 * @param value none where a {@code latest} write shows nothing but still hides older values
 */
record Cell(Slice name, Slice value) {}
