<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>sluice</groupId>
    <artifactId>sluice-spark-parent</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>sluice-spark</artifactId>
  <description>Makes Spark take a slot from Sluice for every remote shuffle fetch.</description>
</project>
