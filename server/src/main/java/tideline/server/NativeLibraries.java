package tideline.server;

import com.github.luben.zstd.Zstd;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Loads the native libraries at the start. Left to themselves, they would fail at some later write or link. */
final class NativeLibraries {
    private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);

    private NativeLibraries() {}

    static void load(boolean usesTls) throws StartupException {
        require("RocksDB", RocksDB::loadLibrary);
        require("zstd", () -> Zstd.compress(new byte[1]));
        warnIfMissing("Netty's transport", Epoll.unavailabilityCause(), "links cannot choose their congestion control");
        if (usesTls) {
            warnIfMissing("BoringSSL", OpenSsl.unavailabilityCause(), "TLS is left to the JDK, which is slower");
        }
    }

    private static void require(String name, Runnable use) throws StartupException {
        try {
            use.run();
        } catch (LinkageError | RuntimeException e) {
            throw new StartupException(
                    "cannot load the native library of " + name + ": " + e.getMessage()
                            + "; check that lib/native is whole, and on a file system that allows execution",
                    e);
        }
    }

    private static void warnIfMissing(String name, @Nullable Throwable cause, String consequence) {
        if (cause != null) {
            LOG.warn("cannot load the native library of {}, so {}: {}", name, consequence, cause.toString());
        }
    }
}
