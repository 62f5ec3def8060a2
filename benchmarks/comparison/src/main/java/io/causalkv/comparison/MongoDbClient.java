package io.causalkv.comparison;

import com.mongodb.ClientSessionOptions;
import com.mongodb.WriteConcern;
import com.mongodb.client.ClientSession;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.InsertManyOptions;
import com.mongodb.client.model.Updates;
import java.util.Map;
import org.bson.Document;
import org.bson.types.Binary;
import org.jspecify.annotations.Nullable;

/** Causally consistent sessions, which write to a majority with the journal and read from the nearest member. */
final class MongoDbClient implements PeerCluster.Client {
    private final MongoClient client;
    private final MongoCollection<Document> items;

    MongoDbClient(MongoClient client) {
        this.client = client;
        items = client.getDatabase("comparison").getCollection("items");
    }

    @Override
    public void preloadRows(Map<String, byte[]> rows) {
        items.withWriteConcern(WriteConcern.W3)
                .insertMany(
                        rows.entrySet().stream()
                                .map(row -> new Document("_id", row.getKey()).append("v", row.getValue()))
                                .toList(),
                        new InsertManyOptions().ordered(false));
    }

    /** A majority write makes all earlier ones durable and visible to majority reads. */
    @Override
    public void finishPreload() {
        items.insertOne(new Document("_id", "end of preload"));
    }

    @Override
    public PeerCluster.Session openSession() {
        ClientSession session = client.startSession(
                ClientSessionOptions.builder().causallyConsistent(true).build());
        return new PeerCluster.Session() {
            @Override
            public byte @Nullable [] getValue(String key) {
                Document item = items.find(session, Filters.eq(key)).first();
                return item == null ? null : item.get("v", Binary.class).getData();
            }

            @Override
            public void putValue(String key, byte[] value) {
                items.updateOne(session, Filters.eq(key), Updates.set("v", value));
            }

            @Override
            public void close() {
                session.close();
            }
        };
    }

    @Override
    public void close() {
        client.close();
    }
}
