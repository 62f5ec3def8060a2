package io.causalkv.backup.repository;

import io.causalkv.backup.store.MissingObjectException;
import io.causalkv.backup.store.ObjectStore;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The object by which a regional store names the main store that may add and delete its objects. A copy of a main store has the
 * same id and the same regional URLs, but other backups.
 *
 * @param sharedThroughNumber the highest backup number of the objects that the store had before this owner, or 0. Nothing tells
 *     whether the owner or a copy of it has written those
 */
record StoreOwner(String mainUrl, long sharedThroughNumber) {
    private static final String NAME = "owner.json.gz";

    /** Makes {@code main} the owner of {@code store}, unless that has one or is a main store. */
    static void claimStore(ObjectStore store, ObjectStore main) throws IOException {
        if (!store.getUrl().equals(main.getUrl()) && findOwner(store) == null && !hasBackups(store)) {
            try (Stream<ObjectStore.Entry> objects = store.listObjects(Segment.DIRECTORY)) {
                long maxNumber = objects.mapToLong(object -> Pruner.parseBackupNumber(object.name()))
                        .reduce(0, Math::max);
                store.putIfAbsent(NAME, BackupJson.encodeObject(new StoreOwner(main.getUrl(), maxNumber)));
            }
        }
    }

    /** Returns why {@code store} belongs to another main store than {@code main}, or null. */
    static @Nullable String findConflict(ObjectStore store, ObjectStore main) throws IOException {
        if (store.getUrl().equals(main.getUrl())) {
            return null;
        }
        if (hasBackups(store)) {
            return store.getUrl() + " has backups of its own. If " + main.getUrl()
                    + " is a copy of it, or another name, give that URL with --regional-store";
        }
        StoreOwner owner = findOwner(store);
        return owner == null || owner.mainUrl.equals(main.getUrl())
                ? null
                : store.getUrl() + " belongs to the repository at " + owner.mainUrl
                        + ". If that has moved, or is a copy, delete " + store.describeObject(NAME)
                        + ". A copy needs a --regional-store of its own";
    }

    /** Returns the backup number up to which a copy of {@code main} may need the objects of {@code store}, which has no conflict. */
    static long findSharedNumber(ObjectStore store, ObjectStore main) throws IOException {
        if (store.getUrl().equals(main.getUrl())) {
            return 0;
        }
        StoreOwner owner = findOwner(store);
        return owner == null ? Long.MAX_VALUE : owner.sharedThroughNumber;
    }

    private static @Nullable StoreOwner findOwner(ObjectStore store) throws IOException {
        try {
            return BackupJson.readObject(store, NAME, StoreOwner.class);
        } catch (MissingObjectException _) {
            return null;
        }
    }

    private static boolean hasBackups(ObjectStore store) throws IOException {
        try (Stream<ObjectStore.Entry> objects = store.listObjects(Repository.BACKUP_DIRECTORY)) {
            return objects.findAny().isPresent();
        }
    }
}
