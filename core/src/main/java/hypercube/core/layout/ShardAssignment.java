package hypercube.core.layout;

/** Which of a layout's members, the executors that hold it, has each shard. They take the shards in turn. */
public record ShardAssignment(int shards, int members) {
    public int owner(int shard) {
        return shard % members;
    }

    /** The shard's place among those of its owner. */
    public int place(int shard) {
        return shard / members;
    }

    public int shard(int member, int place) {
        return place * members + member;
    }

    public int count(int member) {
        return (shards - member + members - 1) / members;
    }
}
