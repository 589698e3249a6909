package tideline.simulator.world;

import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tideline.base.disk.Disk;
import tideline.files.content.CopyName;
import tideline.files.content.FileId;

/** A replica's folder of files, which says when a copy that is not disposable is about to be deleted or made so. */
record AuditedFileFolder(Disk disk, Consumer<FileId> onGivingUp) implements Disk {
    @Override
    public void rename(String from, String to) {
        if (copyAt(to) instanceof CopyName name && name.kind().isDisposable()) {
            noteGivingUp(from);
        }
        disk.rename(from, to);
    }

    @Override
    public void delete(String name) {
        noteGivingUp(name);
        disk.delete(name);
    }

    @Override
    public File open(String name) {
        return disk.open(name);
    }

    @Override
    public @Nullable File openToRead(String name) {
        return disk.openToRead(name);
    }

    @Override
    public List<String> list() {
        return disk.list();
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

    private static @Nullable CopyName copyAt(String path) {
        return CopyName.parse(path.substring(path.indexOf('/') + 1));
    }

    private void noteGivingUp(String file) {
        if (copyAt(file) instanceof CopyName name && !name.kind().isDisposable()) {
            onGivingUp.accept(name.id());
        }
    }
}
