package clients

func awscli(d *desk) {
	files := d.tree()
	d.shell(`
		here() { aws --endpoint-url $AWS_ENDPOINT_URL "$@"; }
		there() { aws --endpoint-url $OTHER "$@"; }
		find in -exec touch -d yesterday {} + # S3's times are whole seconds
		here s3 sync in s3://$BUCKET/a
		test -z "$(there s3 sync in s3://$BUCKET/a)"
		there s3 cp --recursive s3://$BUCKET/a s3://$BUCKET/b
		here s3 sync s3://$BUCKET/b out
		diff -r in out
		there s3 cp - s3://$BUCKET/piped <in/deep/er/reads.bam
		here s3 cp s3://$BUCKET/piped - | cmp - in/deep/er/reads.bam
		here s3 cp in/deep/er/reads.bam s3://$BUCKET/a/empty # a replacement, copied in parts at once
		there s3 cp s3://$BUCKET/a/empty s3://$BUCKET/a/copy
		here s3 cp s3://$BUCKET/a/copy s3://$BUCKET/a/copy --metadata checked=yes --metadata-directive REPLACE
		there s3 cp s3://$BUCKET/a/copy - | cmp - in/deep/er/reads.bam
		here s3 rm --recursive s3://$BUCKET/a
		test "$(there s3api list-objects-v2 --bucket $BUCKET --page-size 2 --query 'length(Contents)')" = 5`)
	d.holds("b/", files)
}

func boto3(d *desk) {
	files := d.tree()
	d.shell(`python3 $PROJECT/test/clients/testdata/boto3_client.py`)
	d.holds("a/", files)
}

func rclone(d *desk) {
	files := d.tree()
	d.shell(`
		export RCLONE_S3_PROVIDER=Other RCLONE_S3_ENV_AUTH=true RCLONE_S3_UPLOAD_CUTOFF=8M RCLONE_RETRIES=1 RCLONE_LOW_LEVEL_RETRIES=1
		export RCLONE_CONFIG_HERE_TYPE=s3 RCLONE_CONFIG_HERE_ENDPOINT=$AWS_ENDPOINT_URL
		export RCLONE_CONFIG_THERE_TYPE=s3 RCLONE_CONFIG_THERE_ENDPOINT=$OTHER
		rclone sync in here:$BUCKET/a
		rclone check in there:$BUCKET/a
		rclone touch -t 2020-01-02T03:04:05 there:$BUCKET/a/empty
		rclone lsl here:$BUCKET/a/empty | grep 2020-01-02
		rclone move there:$BUCKET/a there:$BUCKET/b
		test -z "$(rclone ls here:$BUCKET/a)"
		rclone copy here:$BUCKET/b out
		diff -r in out`)
	d.holds("b/", files)
}

func s3cmd(d *desk) {
	files := d.tree()
	d.shell(`
		at() { local host=${1#http://}; shift; s3cmd --no-ssl --host $host --host-bucket $host --stop-on-error "$@"; }
		at $AWS_ENDPOINT_URL sync in/ s3://$BUCKET/a/
		at $OTHER info s3://$BUCKET | grep FULL_CONTROL
		at $OTHER info s3://$BUCKET/a/empty | grep d41d8cd98f00b204e9800998ecf8427e
		at $OTHER cp --recursive s3://$BUCKET/a/ s3://$BUCKET/b/
		at $OTHER del --recursive s3://$BUCKET/a/
		test -z "$(at $AWS_ENDPOINT_URL ls s3://$BUCKET/a/)"
		at $AWS_ENDPOINT_URL sync s3://$BUCKET/b/ out/
		diff -r in out
		at $OTHER mb s3://$BUCKET-2
		at $OTHER rb s3://$BUCKET-2`)
	d.holds("b/", files)
}

// htslib covers samtools, bcftools and tabix. Its writes report no failure, so
// everything is compared with the same command on local files.
func htslib(d *desk) {
	d.shell(`
		python3 $PROJECT/test/clients/testdata/simulate.py
		s3=s3+http://$BUCKET
		samtools view --no-PG -b -o local.bam reads.sam
		test $(stat -c %s local.bam) -gt 11000000 # three parts
		samtools index local.bam
		samtools view --no-PG -b -o $s3/reads.bam reads.sam
		samtools index $s3/reads.bam
		bcftools view --no-version -Oz -o local.vcf.gz calls.vcf
		tabix local.vcf.gz
		bcftools view --no-version -Oz -o $s3/calls.vcf.gz calls.vcf
		tabix $s3/calls.vcf.gz

		export HTS_S3_HOST=${OTHER#http://}
		mkdir fresh && cd fresh
		region=chr1:500000-510000
		same() { "$@" >got; test -s got; cmp got want; }
		samtools view ../local.bam >want;              same samtools view $s3/reads.bam
		samtools view ../local.bam $region >want;      same samtools view $s3/reads.bam $region
		tabix ../local.vcf.gz $region >want;           same tabix $s3/calls.vcf.gz $region
		bcftools view -H ../local.vcf.gz $region >want; same bcftools view -H $s3/calls.vcf.gz $region`)
}

func snakemake(d *desk) {
	d.shell(`
		run() { snakemake --snakefile $PROJECT/test/clients/testdata/Snakefile --cores 2 2>&1 | tee /dev/stderr; }
		run
		AWS_ENDPOINT_URL=$OTHER run | grep "Nothing to be done"`)
	d.holds("", map[string][]byte{"counts/a.txt": []byte("100000\n"), "counts/b.txt": []byte("100000\n")})
}
