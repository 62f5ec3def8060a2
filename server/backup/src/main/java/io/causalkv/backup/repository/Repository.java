package io.causalkv.backup.repository;

import io.causalkv.backup.file.Manifest;
import io.causalkv.backup.file.PrivateFiles;
import io.causalkv.backup.store.MissingObjectException;
import io.causalkv.backup.store.ObjectStore;
import io.causalkv.backup.store.StoreRefusedException;
import io.causalkv.backup.store.StoreUrl;
import io.causalkv.protocol.backup.BackupRun;
import io.causalkv.storage.engine.RangeFile;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * The numbered backups of one cluster. No object of a complete backup is ever replaced, and nothing is locked: the objects
 * of an unfinished backup are named after its number, which is above those of all complete ones. Thread-safe.
 */
public final class Repository implements AutoCloseable {
    public static final String IDENTITY_NAME = "repository.json.gz";

    static final String BACKUP_DIRECTORY = "backups";

    private static final int FIRST_FORMAT_VERSION = 1;

    /** The same objects, but with rows of feature level 6. */
    private static final int FORMAT_VERSION = 2;

    private static final String SUFFIX = ".json.gz";

    /** The object that marks each store of a repository. */
    public record Identity(int formatVersion, long id, String clusterId) {}

    /**
     * The progress of an unfinished backup, from which the next attempt continues.
     *
     * @param full whether it shares nothing with earlier backups
     */
    public record Draft(boolean full, BackupContents contents) {}

    /** Another command has completed the same backup, or a later one. */
    public static final class SupersededException extends IOException {
        private static final long serialVersionUID = 1;

        SupersededException(String message) {
            super(message);
        }
    }

    private final Map<String, ObjectStore> storesByUrl = new TreeMap<>();
    private final Duration retryTimeout;
    private RepositoryAddress address;

    /** Creates a repository that repeats no call, for a task that its command repeats. */
    public Repository(RepositoryAddress address) {
        this(address, Duration.ZERO);
    }

    /** Sends no request. Throws {@link IllegalArgumentException} if a URL is invalid. Calls are repeated for {@code retryTimeout}. */
    public Repository(RepositoryAddress address, Duration retryTimeout) {
        this.retryTimeout = retryTimeout;
        this.address = address;
        address.urlsByRegion().values().forEach(this::openStore);
    }

    /** Includes the regional stores of the backups whose contents have been read. */
    public synchronized RepositoryAddress getAddress() {
        return address;
    }

    public synchronized ObjectStore getStore(String region) throws IOException {
        String url = address.urlsByRegion().get(region);
        if (url == null) {
            throw new StoreRefusedException("the repository has no store for region '" + region + "'");
        }
        return openStore(url);
    }

    /** Marks all stores as those of one repository of {@code clusterId}, unless they are already. */
    public Identity initializeStores(int clusterId) throws IOException {
        String expectedClusterId = Manifest.formatClusterId(clusterId);
        Identity identity = markStore(
                getMainStore(),
                new Identity(FIRST_FORMAT_VERSION, ThreadLocalRandom.current().nextLong(), expectedClusterId));
        if (!identity.clusterId.equals(expectedClusterId)) {
            throw new IllegalArgumentException(
                    "%s has the backups of cluster %s, and this is cluster %s; use another URL"
                            .formatted(describeRepository(), identity.clusterId, expectedClusterId));
        }
        for (String region : getAddress().urlsByRegion().keySet()) {
            if (markStore(getStore(region), identity).id != identity.id) {
                throw new IllegalArgumentException(
                        getStore(region).describeObject("") + " belongs to another repository; use another URL");
            }
            StoreOwner.claimStore(getStore(region), getMainStore());
            String conflict = StoreOwner.findConflict(getStore(region), getMainStore());
            if (conflict != null) {
                throw new IllegalArgumentException(conflict);
            }
        }
        return identity;
    }

    /** Makes release 0.4.0 refuse the repository. Call it before the commit of a backup with rows of feature level 6. */
    public void raiseFormatVersion() throws IOException {
        Identity identity = readIdentity();
        if (identity.formatVersion < FORMAT_VERSION) {
            getMainStore()
                    .putObject(
                            IDENTITY_NAME,
                            BackupJson.encodeObject(new Identity(FORMAT_VERSION, identity.id, identity.clusterId)));
        }
    }

    public Identity readIdentity() throws IOException {
        return readIdentity(getMainStore());
    }

    public void checkMainStore(long expectedId) throws IOException {
        checkStore(RepositoryAddress.MAIN_REGION, expectedId);
    }

    /** Throws unless this machine finds, in the store of {@code region}, the repository that a command has found. */
    public void checkStore(String region, long expectedId) throws IOException {
        checkStore(getStore(region), expectedId);
    }

    static void checkStore(ObjectStore store, long expectedId) throws IOException {
        String advice = " on this machine. Every node must see the same store at that URL";
        try {
            if (readIdentity(store).id != expectedId) {
                throw new StoreRefusedException(store.describeObject("") + " is another repository" + advice);
            }
        } catch (MissingObjectException e) {
            throw new StoreRefusedException(e.getMessage() + advice, e);
        }
    }

    /** Returns the numbers of the complete backups, in ascending order. */
    public List<Long> listNumbers() throws IOException {
        return listNumbers(getMainStore());
    }

    private static List<Long> listNumbers(ObjectStore store) throws IOException {
        try (Stream<ObjectStore.Entry> objects = store.listObjects(BACKUP_DIRECTORY)) {
            return objects.map(object -> object.name().substring(BACKUP_DIRECTORY.length() + 1))
                    .filter(name -> name.matches("[0-9]{8,18}\\.json\\.gz"))
                    .map(name -> Long.parseLong(name.substring(0, name.length() - SUFFIX.length())))
                    .sorted()
                    .toList();
        }
    }

    /** Returns backup {@code number}, or the newest if that is null. */
    public BackupSummary findBackup(@Nullable Long number) throws IOException {
        readIdentity();
        List<Long> numbers = listNumbers();
        if (numbers.isEmpty()) {
            throw new IllegalArgumentException(describeRepository() + " has no complete backup");
        }
        if (number != null && !numbers.contains(number)) {
            throw new IllegalArgumentException(describeRepository() + " has no backup " + number + "; its newest is "
                    + numbers.getLast() + ". See 'causalkv backup list'");
        }
        return readSummary(number == null ? numbers.getLast() : number);
    }

    public BackupSummary readSummary(long number) throws IOException {
        return BackupJson.readObject(getMainStore(), getSummaryName(number), BackupSummary.class);
    }

    public BackupContents readContents(BackupSummary backup) throws IOException {
        BackupContents contents = BackupJson.readObject(getMainStore(), backup.contentsName(), BackupContents.class);
        addRegions(contents);
        return contents;
    }

    public SegmentIndex readIndex(Segment segment) throws IOException {
        return BackupJson.readObject(getMainStore(), Segment.getIndexName(segment.name()), SegmentIndex.class);
    }

    /** Copies {@code file} to {@code target}, and checks its size and checksum. */
    public void downloadFile(DataFile file, OutputStream target) throws IOException {
        ObjectStore store = getStore(file.region());
        var checksum = new CRC32C();
        long byteCount;
        try (InputStream input = new CheckedInputStream(store.openObject(file.name()), checksum)) {
            byteCount = input.transferTo(target);
        }
        RangeFile expected = file.contents();
        if (byteCount != expected.fileBytes() || (int) checksum.getValue() != expected.checksum()) {
            throw new StoreRefusedException(String.format(
                    Locale.ROOT,
                    "%s is damaged: it has %d bytes with CRC32C %08x; expected %d bytes with %08x",
                    store.describeObject(file.name()),
                    byteCount,
                    checksum.getValue(),
                    expected.fileBytes(),
                    expected.checksum()));
        }
    }

    public void downloadFile(DataFile file, Path target) throws IOException {
        try (OutputStream output = PrivateFiles.createFile(target)) {
            downloadFile(file, output);
        }
    }

    /** Returns null if backup {@code number} has no draft, or a damaged one. */
    public @Nullable Draft findDraft(long number) throws IOException {
        try {
            Draft draft = BackupJson.readObject(getMainStore(), getDraftName(number), Draft.class);
            addRegions(draft.contents);
            return draft;
        } catch (StoreRefusedException _) {
            return null;
        }
    }

    public void writeDraft(long number, Draft draft) throws IOException {
        getMainStore().putObject(getDraftName(number), BackupJson.encodeObject(draft));
    }

    /** Completes backup {@code number}, unless another command has completed that or a later one. */
    public BackupSummary commitBackup(long number, BackupContents contents, BackupRun.Cut cut) throws IOException {
        ObjectStore store = getMainStore();
        List<Segment> segments = contents.segments();
        var summary = new BackupSummary(
                number,
                Manifest.formatClusterId(contents.map().getClusterId()),
                cut.position(),
                cut.incompleteOrigins(),
                sumSegments(segments, Segment::rowCount),
                sumSegments(segments, Segment::rowBytes),
                sumSegments(segments, Segment::storedBytes),
                sumSegments(segments, segment -> segment.isWrittenFor(number) ? segment.storedBytes() : 0),
                Segment.createName(number) + "/contents" + SUFFIX);
        store.putObject(summary.contentsName(), BackupJson.encodeObject(contents));
        if (!tryPutSummary(store, number, BackupJson.encodeObject(summary))) {
            throw new SupersededException("another command has completed backup " + number + " of "
                    + describeRepository() + ", or a later one, meanwhile, so this one is discarded");
        }
        return summary;
    }

    /** A prune may have deleted another command's backup of this number, and this one's objects with it, but never the newest. */
    static boolean tryPutSummary(ObjectStore store, long number, byte[] encoded) throws IOException {
        String name = getSummaryName(number);
        // A repeated put finds the object of its own first attempt.
        if (listNumbers(store).stream().anyMatch(other -> other >= number)
                || (!store.putIfAbsent(name, encoded) && !Arrays.equals(BackupJson.readBytes(store, name), encoded))) {
            return false;
        }
        boolean isNewest = listNumbers(store).stream().noneMatch(other -> other > number);
        if (!isNewest) {
            store.deleteObject(name);
        }
        return isNewest;
    }

    public String describeRepository() throws IOException {
        return getMainStore().describeObject("");
    }

    @Override
    public synchronized void close() {
        storesByUrl.values().forEach(ObjectStore::close);
    }

    ObjectStore getMainStore() throws IOException {
        return getStore(RepositoryAddress.MAIN_REGION);
    }

    static String getSummaryName(long number) {
        return String.format(Locale.ROOT, "%s/%08d%s", BACKUP_DIRECTORY, number, SUFFIX);
    }

    private static String getDraftName(long number) {
        return Segment.getDirectory(number) + "/draft" + SUFFIX;
    }

    private synchronized void addRegions(BackupContents contents) {
        address = address.addRegions(contents.regionalUrls());
    }

    synchronized ObjectStore openStore(String url) {
        return storesByUrl.computeIfAbsent(url, _ -> StoreUrl.openStore(url, address.credentials(), retryTimeout));
    }

    private static Identity markStore(ObjectStore store, Identity identity) throws IOException {
        try {
            return readIdentity(store);
        } catch (MissingObjectException _) {
            store.putIfAbsent(IDENTITY_NAME, BackupJson.encodeObject(identity));
            return readIdentity(store);
        }
    }

    private static Identity readIdentity(ObjectStore store) throws IOException {
        Identity identity = BackupJson.readObject(store, IDENTITY_NAME, Identity.class);
        if (identity.formatVersion < FIRST_FORMAT_VERSION || identity.formatVersion > FORMAT_VERSION) {
            throw new StoreRefusedException(store.describeObject(IDENTITY_NAME) + " has format_version "
                    + identity.formatVersion + "; this release reads versions 1 to " + FORMAT_VERSION);
        }
        return identity;
    }

    private static long sumSegments(List<Segment> segments, ToLongFunction<Segment> getValue) {
        return segments.stream().mapToLong(getValue).sum();
    }
}
