package tideline.client;

import java.util.List;

/**
 * Which records a replica has, as ranges such as {@code defects/D020..D039}. Each list is {@code *} on a full replica.
 *
 * @param wanted what its operator asked for
 * @param granted the most that its certificate allows
 */
public record Scope(List<String> held, List<String> wanted, List<String> granted) {}
