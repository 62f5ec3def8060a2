package io.causalkv.backup.repository;

import io.causalkv.backup.store.MissingObjectException;
import io.causalkv.backup.store.ObjectStore;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The object by which a regional store names the main store that may add and delete its objects. A copy of a main store has the
 * same id and the same regional URLs, but other backups.
 */
record StoreOwner(String mainUrl) {
    private static final String NAME = "owner.json.gz";

    /** Makes {@code main} the owner of {@code store}, unless that has one or is a main store. */
    static void claimStore(ObjectStore store, ObjectStore main) throws IOException {
        if (!store.getUrl().equals(main.getUrl()) && findOwner(store) == null && !hasBackups(store)) {
            store.putIfAbsent(NAME, BackupJson.encodeObject(new StoreOwner(main.getUrl())));
        }
    }

    /** Returns why the backups of another main store may need the objects of {@code store}, or null if {@code main} owns it. */
    static @Nullable String findConflict(ObjectStore store, ObjectStore main) throws IOException {
        if (store.getUrl().equals(main.getUrl())) {
            return null;
        }
        if (hasBackups(store)) {
            return store.getUrl() + " has backups of its own. If " + main.getUrl()
                    + " is a copy of it, or another name, give that URL with --regional-store";
        }
        StoreOwner owner = findOwner(store);
        if (owner == null) {
            return store.getUrl() + " does not name its repository yet. The next backup records that";
        }
        return owner.mainUrl.equals(main.getUrl())
                ? null
                : store.getUrl() + " belongs to the repository at " + owner.mainUrl + ". If that has moved, delete "
                        + store.describeObject(NAME) + ". A copy needs a --regional-store of its own";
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
