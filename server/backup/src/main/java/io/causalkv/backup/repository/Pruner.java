package io.causalkv.backup.repository;

import io.causalkv.backup.Progress;
import io.causalkv.backup.store.ObjectStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Deletes old backups, and then the objects that no other uses. It may be interrupted, and may run beside a backup. */
public record Pruner(Repository repository, Progress progress) {
    private static final int MAX_CONCURRENT_DELETES = 16;

    /** The groups are the directory of a segment or of contents, and the number of the backup that wrote the object. */
    private static final Pattern DATA_OBJECT = Pattern.compile("(data/([0-9]{8,18})/[^/]+)(/[^/]+)?");

    /** With a dry run, what would be deleted. */
    public record Result(List<Long> deletedNumbers, List<Long> keptNumbers, long objectCount, long byteCount) {}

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
        for (long number : keptNumbers.reversed()) {
            BackupSummary backup = repository.readSummary(number);
            usedDirectories.add(
                    backup.contentsName().substring(0, backup.contentsName().lastIndexOf('/')));
            repository.readContents(backup).segments().forEach(segment -> usedDirectories.add(segment.name()));
        }
        var stores = new ArrayList<ObjectStore>();
        for (String region : repository.getAddress().urlsByRegion().keySet()) {
            repository.checkStore(region, repositoryId);
            stores.add(repository.getStore(region));
        }
        List<Long> deletedNumbers = numbers.subList(0, numbers.size() - keptNumbers.size());
        for (long number : isDryRun ? List.<Long>of() : deletedNumbers) {
            repository.getMainStore().deleteObject(Repository.getSummaryName(number));
        }
        long newestNumber = numbers.isEmpty() ? 0 : numbers.getLast();
        var sizes = new LongSummaryStatistics();
        for (ObjectStore store : stores.stream().distinct().toList()) {
            try (Stream<ObjectStore.Entry> objects = store.listObjects(Segment.DIRECTORY)) {
                objects.filter(object -> isUnused(object.name(), newestNumber, usedDirectories))
                        .gather(Gatherers.mapConcurrent(
                                MAX_CONCURRENT_DELETES, object -> isDryRun ? object : deleteObject(store, object)))
                        .forEach(object -> {
                            sizes.accept(object.byteCount());
                            progress.reportProgress("Deleting", sizes.getCount(), Progress.UNKNOWN_TOTAL);
                        });
            }
        }
        return new Result(deletedNumbers, keptNumbers, sizes.getCount(), sizes.getSum());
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
