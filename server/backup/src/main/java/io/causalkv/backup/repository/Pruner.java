package io.causalkv.backup.repository;

import io.causalkv.backup.Progress;
import io.causalkv.backup.store.ObjectStore;
import io.causalkv.backup.store.StoreRefusedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes old backups, and then the objects that no other uses. It may be interrupted, and may run beside a backup.
 *
 * @param assumesNoCopies whether it also deletes the objects that a regional store had before it recorded its {@link StoreOwner}
 */
public record Pruner(Repository repository, Progress progress, boolean assumesNoCopies) {
    private static final int MAX_CONCURRENT_DELETES = 16;

    /** The groups are the directory of a segment or of contents, and the number of the backup that wrote the object. */
    private static final Pattern DATA_OBJECT = Pattern.compile("(data/([0-9]{8,18})/[^/]+)(/[^/]+)?");

    /**
     * With a dry run, what would be deleted.
     *
     * @param skippedStores for each regional store in which unused objects may remain, the reason
     */
    public record Result(
            List<Long> deletedNumbers,
            List<Long> keptNumbers,
            long objectCount,
            long byteCount,
            List<String> skippedStores) {}

    public Pruner(Repository repository, Progress progress) {
        this(repository, progress, false);
    }

    /** Keeps the newest {@code keptCount} backups, at least one, and those whose cut is at or after {@code keptPosition}. */
    public Result pruneBackups(int keptCount, long keptPosition, boolean isDryRun) throws IOException {
        long repositoryId = repository.readIdentity().id();
        List<Long> numbers = repository.listNumbers();
        var keptNumbers =
                new ArrayList<>(numbers.subList(Math.max(0, numbers.size() - Math.max(1, keptCount)), numbers.size()));
        for (long number :
                numbers.subList(0, numbers.size() - keptNumbers.size()).reversed()) {
            if (keptPosition == Long.MAX_VALUE || repository.readSummary(number).cutPosition() < keptPosition) {
                break;
            }
            keptNumbers.addFirst(number);
        }
        Set<String> usedDirectories = new HashSet<>();
        Set<String> recordedUrls = new TreeSet<>();
        for (long number : keptNumbers.reversed()) {
            BackupSummary backup = repository.readSummary(number);
            usedDirectories.add(
                    backup.contentsName().substring(0, backup.contentsName().lastIndexOf('/')));
            BackupContents contents = repository.readContents(backup);
            contents.segments().forEach(segment -> usedDirectories.add(segment.name()));
            recordedUrls.addAll(contents.regionalUrls().values());
        }
        Set<String> currentUrls =
                Set.copyOf(repository.getAddress().urlsByRegion().values());
        List<Long> deletedNumbers = numbers.subList(0, numbers.size() - keptNumbers.size());
        for (long number : deletedNumbers) {
            recordedUrls.addAll(findRegionalUrls(number));
        }
        recordedUrls.addAll(currentUrls);
        var storesByUrl = new TreeMap<String, ObjectStore>();
        var skippedStores = new ArrayList<String>();
        for (String url : recordedUrls) {
            String obstacle = findObstacle(url, repositoryId, currentUrls.contains(url));
            if (obstacle == null) {
                ObjectStore store = repository.openStore(url);
                storesByUrl.put(store.getUrl(), store);
            } else {
                skippedStores.add(obstacle);
            }
        }
        for (long number : isDryRun ? List.<Long>of() : deletedNumbers) {
            repository.getMainStore().deleteObject(Repository.getSummaryName(number));
        }
        long newestNumber = numbers.isEmpty() ? 0 : numbers.getLast();
        var sizes = new LongSummaryStatistics();
        for (ObjectStore store : storesByUrl.values()) {
            long sharedNumber = assumesNoCopies ? 0 : StoreOwner.findSharedNumber(store, repository.getMainStore());
            var sharedCount = new AtomicLong();
            try (Stream<ObjectStore.Entry> objects = store.listObjects(Segment.DIRECTORY)) {
                objects.filter(object -> isUnused(object.name(), newestNumber, usedDirectories))
                        .filter(object -> {
                            boolean isShared = parseBackupNumber(object.name()) <= sharedNumber;
                            sharedCount.addAndGet(isShared ? 1 : 0);
                            return !isShared;
                        })
                        .gather(Gatherers.mapConcurrent(
                                MAX_CONCURRENT_DELETES, object -> isDryRun ? object : deleteObject(store, object)))
                        .forEach(object -> {
                            sizes.accept(object.byteCount());
                            progress.reportProgress("Deleting", sizes.getCount(), Progress.UNKNOWN_TOTAL);
                        });
            }
            if (sharedCount.get() > 0) {
                skippedStores.add(store.getUrl() + " has " + sharedCount
                        + " unused objects from before it recorded its repository."
                        + " If no copy or original of this repository needs them, add --assume-no-copies");
            }
        }
        return new Result(deletedNumbers, keptNumbers, sizes.getCount(), sizes.getSum(), skippedStores);
    }

    /** A backup that is about to be deleted may be damaged. */
    private Collection<String> findRegionalUrls(long number) throws IOException {
        try {
            return repository
                    .readContents(repository.readSummary(number))
                    .regionalUrls()
                    .values();
        } catch (StoreRefusedException _) {
            return List.of();
        }
    }

    /** Returns why nothing may be deleted in the store at {@code url}, or null. Only a store that {@code isCurrent} must exist. */
    private @Nullable String findObstacle(String url, long repositoryId, boolean isCurrent) throws IOException {
        try {
            ObjectStore store = repository.openStore(url);
            Repository.checkStore(store, repositoryId);
            return StoreOwner.findConflict(store, repository.getMainStore());
        } catch (IOException | IllegalArgumentException e) {
            if (isCurrent) {
                throw e;
            }
            return e.getMessage();
        }
    }

    /** Returns the number of the backup that has written an object, or 0 for another name. */
    static long parseBackupNumber(String name) {
        Matcher matcher = DATA_OBJECT.matcher(name);
        return matcher.matches() ? Long.parseLong(matcher.group(2)) : 0;
    }

    /** A running backup uses only its own objects, and those of the newest complete one. */
    private static boolean isUnused(String name, long newestNumber, Set<String> usedDirectories) {
        Matcher matcher = DATA_OBJECT.matcher(name);
        return matcher.matches()
                && Long.parseLong(matcher.group(2)) <= newestNumber
                && !usedDirectories.contains(matcher.group(1));
    }

    private static ObjectStore.Entry deleteObject(ObjectStore store, ObjectStore.Entry object) {
        try {
            store.deleteObject(object.name());
            return object;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
