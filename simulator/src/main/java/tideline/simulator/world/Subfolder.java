package tideline.simulator.world;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;

/** A second folder on a machine's one disk, so that both share its room and its power cuts. */
record Subfolder(Disk disk, String prefix) implements Disk {
    @Override
    public File open(String name) {
        return disk.open(prefix + name);
    }

    @Override
    public @Nullable File openToRead(String name) {
        return disk.openToRead(prefix + name);
    }

    @Override
    public List<String> list() {
        return disk.list().stream()
                .filter(name -> name.startsWith(prefix))
                .map(name -> name.substring(prefix.length()))
                .toList();
    }

    @Override
    public void rename(String from, String to) {
        disk.rename(prefix + from, prefix + to);
    }

    @Override
    public void delete(String name) {
        disk.delete(prefix + name);
    }

    @Override
    public void syncFolder() {
        disk.syncFolder();
    }

    @Override
    public long usableBytes() {
        return disk.usableBytes();
    }

    @Override
    public int sectorBytes() {
        return disk.sectorBytes();
    }
}
