<?php
// Scans with phpredis 5, which holds the cursor in an int64. Argument: address.

[$host, $port] = explode(':', $argv[1]);
$client = new Redis();
$client->connect($host, (int) $port);
$names = [];
$cursor = null;
while (($page = $client->scan($cursor)) !== false) {
    array_push($names, ...$page);
}
printf("%d names, %d distinct\n", count($names), count(array_unique($names)));
