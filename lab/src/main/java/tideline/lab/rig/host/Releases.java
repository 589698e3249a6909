package tideline.lab.rig.host;

import java.nio.file.Path;

/**
 * The {@code bin/tideline} that replicas run before an upgrade, and after it. In a scenario without upgrades they are
 * the same.
 */
public record Releases(Path previous, Path tested) {}
