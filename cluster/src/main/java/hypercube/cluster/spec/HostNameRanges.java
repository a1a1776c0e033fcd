package hypercube.cluster.spec;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.regex.Pattern;

/** Lists of names with ranges, as in {@code head, rack[1-4]-node[01-40]}. Leading zeros fix a range's width. */
public final class HostNameRanges {
    private static final int MOST = 10_000;
    private static final int LONGEST = 253;
    private static final Pattern RANGE = Pattern.compile("\\[(\\d{1,6})-(\\d{1,6})]");
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]*");

    private HostNameRanges() {}

    public static List<String> expand(String list) {
        var names = new ArrayList<String>();
        for (var item : list.strip().split("[,\\s]+")) {
            if (item.length() > LONGEST) {
                throw ClusterUsageException.of("a name is longer than %d characters", LONGEST);
            }
            expand(item, names);
        }
        var seen = new HashSet<String>();
        for (var name : names) {
            if (!seen.add(name)) {
                throw ClusterUsageException.of("%s is named twice", name);
            }
        }
        return List.copyOf(names);
    }

    private static void expand(String item, List<String> names) {
        var range = RANGE.matcher(item);
        if (!range.find()) {
            if (!NAME.matcher(item).matches()) {
                throw ClusterUsageException.of("'%s' is neither a host name nor a range such as host[1-16]", item);
            }
            if (names.size() == MOST) {
                throw ClusterUsageException.of("there are more than %d names", MOST);
            }
            names.add(item);
            return;
        }
        int first = Integer.parseInt(range.group(1));
        int last = Integer.parseInt(range.group(2));
        if (first > last) {
            throw ClusterUsageException.of("the range %s runs backwards", range.group());
        }
        for (int number = first; number <= last; number++) {
            var digits = Integer.toString(number);
            var zeros = "0".repeat(Math.max(0, range.group(1).length() - digits.length()));
            expand(item.substring(0, range.start()) + zeros + digits + item.substring(range.end()), names);
        }
    }
}
